# Thousands of broken sessions stalled a gateway's other volumes

**Found by** the model that tested the clients. After 10,000 tags had opened one volume and closed without `DISC`, a read of
another volume took up to 8 s.

**Cause.** Every 5 s, each broken session copied its volume's whole session list and sent its own inspection, which is quadratic.
After a restart, each also resolved the volume's name.

**Fix.** The sessions of a volume that are due together share one lookup, one list and one inspection.

**Rerun.** The longest read is 0.07 s, but that does not measure this fix: a volume now refuses new tags after 1,282 such sessions.
A session file of an earlier release can still have any number. An open remains linear in that number.

**Wrong guess.** The first write abandons all these sessions at once, and their updates were expected to delay the writer. With
1,200 tags its longest write took 0.02 s, so they have no limit. Larger numbers were not measured.

**Test.** `ExportOpenerTest.BrokenSessionsOfAVolumeShareOneRefresh`, which counted 400 inspections and 200 lookups without the fix.
