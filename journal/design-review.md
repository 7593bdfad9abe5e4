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
