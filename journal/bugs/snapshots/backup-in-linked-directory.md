# An incremental backup into a linked directory failed

**Found by** the model that tested snapshots and clones. `qemu-img create` could not open the backing file.

**Cause.** The relative backing path was computed from the text of the paths, but the kernel resolves `..` from the
link's target.

**Fix.** Both paths are resolved first.

**Test.** `tests/test_backup.py::test_follows_symbolic_links_to_the_directory_and_the_backing_file`.
