# Two runs of one backup job produced an incomplete backup

**Found by** the model that followed up on reports. A backup exited with 0 and lacked its changed blocks, when the
same job started again before it had ended.

**Cause.** Both runs used `OUTPUT.partial`. QEMU's locks end with each of its programs, so the second run could
truncate the file just before the first labelled and renamed it.

**Fix.** A run holds a lock on `OUTPUT.lock` from before it checks the output until after the rename. It also
unlinks an old partial file instead of reusing it, and syncs the file and its directory.

**Attempts and wrong guesses.** A unique partial name needs no lock, but each killed run would leave a large file. A
lock on the image itself would conflict with QEMU's byte-range locks on NFS.

**Test.** `tests/test_backup.py::test_second_run_for_one_output_is_refused_and_leaves_the_first_intact`.
