# An incremental backup trusted a modified backing file

**Found by** the model that tested snapshots and clones. After `qemu-img resize --shrink`, or a write to the file
itself, the next backup succeeded with wrong content.

**Cause.** The label covered the sizes and modification times of the lower files only. The labelled file was checked
by its dirty bitmap, which records only guest-level writes through QEMU.

**Fix.** The label also covers the file's own modification time, which is restored after the label has been added.
It is computed before the chain is checked. Labels of the previous release no longer match, so one backup of each
chain is compared with the whole snapshot.

**Test.** `tests/test_backup.py::test_refuses_a_backing_file_whose_modification_its_bitmap_does_not_record`.
