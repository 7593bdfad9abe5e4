# The stall checker took a backup's members for complete copies

**Found by** the models that ran simulator sweeps: `--restore` seeds 712314 and 2003001986, and `--hold-faults` seed 5502379.

**Cause.** In each, the only complete disk had been quarantined, and the history was split over two copies. Such a volume waits for a
fill, which is outside the first condition of the stall bound. `StallChecker` remembers the last complete members, and a
restore had replaced those with the members of the backup, which lacked the later writes.

**Fix.** The checker ignores the members of an unconfirmed record. The product is unchanged.

**Test.** `RestoreScenarioTest.SplitHistoryIsOutsideTheConditionsOfTheStallBound`, which failed without the fix.

`--restore` seeds 73000219 and 3120000351 and `--hold-faults` seed 71000376 had the same cause. Each failed in a working copy without the
fix. With only the fix added, each has the same trace up to the former violation, and passes.
