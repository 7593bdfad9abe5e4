# A full backup succeeded with an image of zeros after a writeback error

**Found by** the model that tested the clients, with XFS on a full thin device.

**Cause.** `qemu-img convert -t writeback` flushes only when it closes the image, prints the error and exits with 0. Its
`fdatasync` had consumed the error, so the script's `fsync` on a new descriptor succeeded.

**Fix.** The conversion uses `writethrough`, so an error fails a write. The script also holds the file open from its
creation, and syncs that descriptor, which covers the other QEMU programs. That descriptor alone would miss a metadata
write that fails at once while the image closes. A full backup now syncs after each write of at most 2 MiB.

**Test.** `test_backup_fails_if_its_disk_reports_an_error_at_writeback`.
