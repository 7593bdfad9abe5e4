# Writes wait if the only spare server holds a diverged copy

**Found by** the model that listed the known bugs. `buddy status` blamed a lack of space, although the spare server was almost empty.

**Cause.** A store has one copy per volume, and a prepare would overwrite the diverged one, which alone holds the lost writes.

**Fix of the report.** The volume's reason names the diverged copy. The finding `volumes_wait_for_spare` names the remedies: another
server, or saving that store before `buddy volume confirm --force`.

**The wait stays.** Two ways to use that server were considered, and neither was built:

- Moving the diverged copy to another volume identifier needs a new store record. Every release and restore would also have to tell that
  copy from one without a record, which they delete or recover.
- Saving it to a file, like a tail, takes time and space in proportion to the volume, so it would not meet the stall bound either.

**Tests.** `RestartedMemberTest.StatusNamesADivergedSpareAndANewServerEndsTheWait`. `WriteSucceedsAlthoughTheOnlySpareHasADivergedCopy`
remains an expected failure.
