# The cluster version

## Problem

Every upgrade was a full stop. The handshake needed equal versions, the log stopped at an unknown entry and dropped unknown
fields, and opening a store rewrote its superblock, so one server that was started too early could not go back.

## Decisions

**One number.** Separate numbers for the protocol, the log and the store would need a table of valid combinations. The
cluster version is the protocol version, and a store format is a function of it. The controllers' handshake then enforces
the finalization for every kind of process, including programs that use the library.

**The version is a log entry, not a field of the cluster entry.** Release 0.3.0 ignores unknown fields, so it would have
loaded a later snapshot and led. It stops at an unknown entry.

**An old store waits for its admission.**

| option | why not |
| --- | --- |
| Open the store only after a handshake with a leader | A foreign cluster or a duplicate name would still convert it, and recovery would no longer overlap the wait for the leader |
| Buffer the writes of the opening in memory | The conversion of a format 2 index is about 0.8% of the data |
| Split every opening into a load and an activation | The first views arrive with the acceptance and would need a queue, on the path of every restart |
| Chosen: replay the log, register, then open again as a new process | It costs one more recovery, once. The registrar already accepts a process whose predecessor changed nothing |

A store of the current format is still opened for writing before the admission. That changes its session number, but not
its format or its content.

**A controller needs the same rule.** It reads etcd without any handshake, and a former leader takes over at once, which
would have locked the old controllers out. It now converts the log only after it has heard most of the disks.

**A store changes its format with a checkpoint.** A separate write of the superblocks could land after a checkpoint's,
and point at freed segments.

**The next version is selected at run time.** With `#ifdef`, one simulator could not run both releases, and CI would compile
the changed components twice. `Runtime::get_versions` selects it, so `buddy-next` costs one small file and one link. The price is
about 30 lines in the product that only tests reach.

## Results

500 schedules passed with 1,241 upgrades, 235 downgrades and 62 finalizations. A server of this release in a running 0.3.0 cluster
left its store byte for byte as it was. docs/upgrades.md has the stalls, which the machine's other load dominated.

The first end-to-end run failed on `ok-to-stop controller-2`, with "does not exist": a leader that has just started knows
the other controllers only by their addresses. That is now a reason to wait.
