# `buddy init` renamed the processes after a deleted entry

**Found by** the model that tested the operator's tools, for controllers and etcd members, which got empty data
directories. The servers and gateways of one host had the same mistake: each took the name of the one before it.

**Cause.** Default names are numbered in the order of the entries, and the command ignored its previous output.

**Fix.** It compares each default name with the previous files of that host and role, and refuses a rename before it
changes a file. An explicit name is always accepted. Keeping the old name automatically was rejected on paper, because
the same topology would then give other names with a new `--output`, as in a key replacement.

A second testing model found that the check missed entries whose directories follow the name, such as `/ssd/{name}` and `/hdd/{name}`, because it
compared only the expansion with the new name. It now expands the pattern with each previous name too.

Entries of one host without their own name, port, data directory or socket cannot be told apart.

**Tests.** `tests/test_init_renames.py`, all of which failed without the fix.
