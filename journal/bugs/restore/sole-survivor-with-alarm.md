# An etcd alarm kept a sole survivor's log from continuing as a restore

**Found by** the model that tested the control plane. The survivor had stopped during a `NOSPACE` alarm, and the other
members committed a volume before they were lost. `status` then showed no `restore_unconfirmed`, and the volume was missing.

**Cause.** The launcher appends the key `truncated` as a put. During an alarm, etcd rejects even a committed put.

**Fix.** Before the put, the launcher appends a deactivation of every alarm that can be active at that index: those in the
database, in a received `.snap.db` that may replace it, and in any entry of the write-ahead log. etcd ignores the
deactivation of an inactive alarm, so a superset is enough. That includes `CORRUPT`, which Buddy's options never raise: the
launcher has verified the database itself. Above its quota, etcd applies the put and then raises the alarm again.

**Cost.** `--sole-survivor` refuses a directory with a damaged `.snap.db`, even one that etcd would not use.

**Rejected on paper.** A refusal during an alarm leaves no procedure, because `etcdctl alarm disarm` needs a majority.
Reading only the database misses an activation that etcd has not yet applied.

**Tests.** `tests/test_sole_survivor_with_alarm.py`.
