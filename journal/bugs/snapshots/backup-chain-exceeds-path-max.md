# The 132nd backup of a chain exceeded `PATH_MAX`

**Found by** the model that tested the clients, with one directory for each backup.

**Cause.** Each file names its backing file by a relative path, and QEMU concatenates their directories without normalizing them.

**Fix.** A file names its backing file by an absolute path if the concatenation would exceed 3,072 bytes, which restarts it.

**Cost.** Moving such a chain needs `qemu-img rebase -u` for those files. Absolute paths everywhere would need it for every file of
every chain.

**Test.** `test_chain_grows_although_its_relative_paths_exceed_path_max`, whose long directory names show it within eight backups.
