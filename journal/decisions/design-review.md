# Design review

A review of the whole tree for simplicity, by a model that wrote none of it, together with a trial of
the operator documentation on running clusters. It used scripts over every file (include graph, file
and function lengths, unreferenced declarations and protobuf fields, repeated function and constant
names, repeated runs of lines, links), and read the pages under `docs/` and the files that the scripts
or the trial pointed to. It did not read every source file.

## Structure

| question | finding |
| --- | --- |
| Layers | No cycle between directories. `src/libbuddy` was missing from the architecture page. |
| File size | The median of 540 C++ files has 74 lines, and the largest 421. No production function exceeds about 60 lines. |
| Copied text | No run of 6 identical lines. The matches by shape that were examined are lists of fields or constants. |
| Comments | A search found none that narrates history. |

## Changed

| finding | change |
| --- | --- |
| Two sets of blocking file functions. `create_private_directory` existed twice, as overloads, and the one that daemons used for their data directories did not sync. | One set, in `runtime/file_system`. |
| Seven ways to append a metric. | `add_metric`, which derives the type from the name. |
| Saturating subtraction three times; range decoding, sequence counting, name validation and the report intervals twice. | One of each. |
| Sizes and durations could be formatted only in `tools`, so the controller printed "14397 s" and "1099377410048 bytes". | `quantities` moved to `common`. |
| Unused: `FillOrder.is_sole_source`, `kControllerPeerMessage`, `VolumeRoute::get_buddy`. | Removed. |
| Names such as `pump`, `leaver`, `aim_`, `note_` and `judge_`. | Renamed. |
| The gateway's keys, the limits, the restore steps and the log format were each on two pages. | One page each. |
| Pages disagreed with each other or with the code on when a budget applies, NBD alignment, the handover rule, the controllers' port and the client's file name. | Corrected. |

Two defects were fixed as well: [remote NBD connections](nbd-gateway.md) were unsafe by default, and a
[late attach](client-retries.md) could hold a volume.

## The operator trial

Under load, growing 6 servers to 9 with a budget of 4 MiB/s moved copies for about 80 s and then
stopped. `budget show`, sampled every 8 s, reported at most 3.4 MiB/s. A drain, maintenance, a resize,
deletion, both limits, the refusal to remove a last copy and about 60 invalid commands behaved as
documented, except as listed here. The machine was overloaded, so the trial says nothing about stalls.

| finding | change |
| --- | --- |
| A moving volume is `degraded`, so a long drain would fire `BuddyVolumesDegraded`. | The alert leaves those volumes out, and the reason says that both members are complete. |
| A drain showed no progress until a whole copy had moved. | It shows the bytes sent for one volume. |
| Latency feedback held the last moves at 10% of their lease, with no explanation. | In the runbook. |
| A lightly used cluster never reaches the rebalancing threshold, so an added server receives no existing copy. | In the runbook. |
| `control backup` created a missing directory, which would hide a missing mount. | It is an error. |
| The restore steps did not work with the systemd units, and the move of a controller left the old host's units enabled. | Both rewritten, and run in `systemd-nspawn` containers. |
| Nothing said when to delete a quarantined store. | In the runbook. |

Single-core QEMU guests under software emulation started the units, but their etcd launchers did not
form a cluster within three minutes. Their processors were saturated, and they kept reporting each
other as unreachable, presumably because a TLS handshake exceeded the probe's 500 ms.

## Left as it is

| finding | reason |
| --- | --- |
| `libbuddy` depends on `tools`, and so builds the daemons, for one configuration reader. | Separating `tools/config` would add a library to save build time only. |
| `control/etcd/etcd_files.cpp` parses etcd's private file formats. | It is how a launcher detects a damaged member. It ties Buddy to etcd 3.4's formats. |
| The fleet simulator repeats some of the server's behaviour and constants. | It is a model, and must not need a store. |
| `survivor`, `victim` (of the cleaner) and `wipe`. | Established terms, and `survivor` and `wipe` are in a flag and in the scenario format. |
| Rebalancing compares absolute shares of capacity. | A relative threshold would move data that causes no harm. |
| The primaries of a new server can stay well below half of its copies. | The threshold of 5 is deliberate, and small beside 150 copies per server. |

## Second review

Again by a model that wrote none of the code. It read the changes to production code since `2833480`,
and repeated the scripts over every file. For the vocabulary it listed each distinct word of the code,
tests and scripts, and looked up the doubtful ones. It did not read the older source files again.

| question | finding |
| --- | --- |
| Layers | Production includes follow the order of the architecture page. |
| Size | After the splits below, no source file has more than 421 lines, and no production function more than about 50. |
| Copied text | Only the regression scenarios repeated 6 identical lines. |
| Dead code | No unreferenced function, constant or protobuf field, and no code only for old programs. |
| Links | None is broken. |

### A rollback emptied the servers

The restore work added two store operations and left the format version at 1. The changelog said that
0.1.0 "cannot open" such a store. In fact it took the unknown operations for damage.

The trial wrote a volume with `2833480`, restarted the cluster with the new program, wrote again, and
then started the old program.

| store version | the old servers | the volume, after upgrading again |
| --- | --- | --- |
| 1 | Both members quarantined their stores and registered as empty disks | Unavailable |
| 2 | Exited with `format version 2, expected 1` | Healthy, with the last write |

Version 2 is written and versions 1 and 2 are read. Every opening rewrites the superblock before it logs
an operation, so no migration is needed. Three golden tests changed in their version byte and checksum.

The changelog also had the upgrade order reversed. The new command creates a volume through old
controllers, and the old command is refused by new ones, so the command goes first.

### Simplified

The trace hash of 300 schedules was the same before and after each of these changes.

| finding | change |
| --- | --- |
| `AdminService` ordered requests, validated changes and served backups. | `ChangeWriter` and `BackupSender` took the last two jobs. |
| `https.cpp` held a client and a server. | One file each. |
| `regression_test.cpp` had 446 lines, with one setup five times and another twice. | The failover cases have their own file, and a fixture has the setups. |
| Allocator tuning was most of the controller's start-up file. | `PrefaultedHeap` has its own file. |
| Two erase-remove idioms, one behind a template. | `boost::remove_erase_if`. |
| `HandlesTerminationSignal` could fail only by hanging or dying. | It asserts that the handler ran. |
| Names such as `make_doubt`, `stranded`, `has_room`, `obstacle`, `repayment_time_` and `judged_count_`, and about 50 comments and messages with "in vain", "for good" or "give up". | Technical terms. |

### Not changed

| finding | reason |
| --- | --- |
| `ServerSessions` and `RouteService` each keep a list of sessions with a pending message. | They share `OutboxArena`. The rest is about ten lines each, with different flush rules. |
| The tests, the benchmarks, the drill and the independent check each wrap `buddy cluster` in Python. | The drill is installed without the others, and the check must share no code. The benchmarks could use the tests' harness once that has types. |
| `scenarios/fleet/` has simulator inputs and `scenarios/fleets/` has drill topologies. | Both are installed, and documented commands and `extends` keys name them. |
| `etcd_files.cpp` reads two formats. | They share their file access, and have one caller. |
| The counter `fault.aimed`. | It is in the output of `buddy simulate`. |
| Two disabled tests in `controller_test.cpp` are profiling runs. | They need the test fakes, and assert the outcome of the failover. |
| The controller tunes glibc's allocator with `mallopt` and `madvise`. | [The gain is measured](controller-takeover.md), and correctness does not depend on it. |
| The control log gained and dropped fields, and kept its version. | Protobuf skips unknown fields. What an old controller then decides was not tested; downgrades are unsupported. |
| No fixture holds a version 2 store. | A fixture belongs to a release. The next one needs its archive. |
