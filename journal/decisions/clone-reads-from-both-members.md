# Clones read their template from both of its members

## Problem

Until its background copy has ended, a clone reads from its template's primary. With 100 clones, that one disk set the speed of all.

## Why it is safe

A complete buddy can become the primary without receiving a block, and then serves the same snapshot. So it may answer if it has the buddy's role in the request's
epoch, is complete in that epoch, and has applied a snapshot that its lineage names. It checks that before and after the read. A volume that has a parent, or may
have had one in 0.2.0, is excluded, because its copies may lack blocks that are in no log. Every other case is a refusal, so only the primary reports errors.
A buddy of an earlier release refuses too, so no version gate is needed.

Only servers use this. Exports of snapshots stay on the primary, which knows the attachments that give a gateway its right to read.

## Options

| option | result |
| --- | --- |
| Choose the member for each part inside `VolumeSession` | Not built. Two paths would share one congestion window, in the code that every write takes |
| Bind each server to one member | Not built. It cannot avoid a slow member, and few servers divide badly |
| Choose the member with fewer reads in flight, and alternate in a tie (`110d63c5`) | A lone read's median rose from 0.20-0.23 ms to 0.31-0.35 ms, probably because no event loop saw a chain, and so none polled |
| The same, and prefer the primary in a tie | Not built. Clones that each have one read in flight, on different servers, would never use the buddy |
| The same, but half of the servers prefer the buddy in a tie, and the buddy polls | Chosen. In three alternating runs on a busy machine, a lone read took 0.14-0.17 ms from either member at `986c8a0e`, and 0.14-0.19 ms before the feature |

## Measurements

100 clones read 32 KiB blocks at depth 4 through one gateway, with fio verifying each, on nine servers of one machine, with re-copy paused. The commits alternated.

| three runs each | before | `110d63c5` |
| --- | --- | --- |
| A cgroup limits each server to 3,000 reads/s, on a busy machine: reads/s | 2,909; 2,748; 2,866 | 5,547; 5,420; 5,556 |
| The same: p99, ms | 202; 230; 784 | 118; 121; 117 |
| `benchmarks/snapshots.py` on an idle machine, where all servers share one disk: seconds for 1,600 MiB | 3.93; 4.01; 3.98 | 3.96; 3.98; 3.95 |
| The same: write p99 of a volume on the template's primary, ms | 6.3; 7.2; 9.1 | 9.9; 10.4; 11.9 |

So the gain is 1.9 times if the template's disks are the limit, and none on a shared disk, whose queue two servers then fill. Two disks remain the limit. More
would need a cache of the template's blocks on the clones' servers.
