# Charging snapshots for what they hold

## Problem

Each snapshot reserved the volume's stored bytes, the worst case. On servers that were 70% reserved and 35% used, 16 of
30 first snapshots were refused, and the accepted ones left 10 volumes of a lost server without space for a copy.

## Design

- The primary reports the bytes that only snapshots keep, whenever they differ from the record by 1% of the stored
  bytes. The charge stays in `Lineage.snapshot_bytes`, so old logs replay unchanged.
- The headroom is the mean that an earlier snapshot holds. It is reserved per volume.
- The headroom is at least the volume's worst case, less the 7.5% of the disk that no reservation can take.
- A rebuild may use half of the reserve for empty buddies.

## Options

| option | result |
| --- | --- |
| A fixed percentage as headroom | Not built. If all guests overwrite everything at 36% full, it accepts a second round of snapshots, which needs 108% |
| Charge `stored_bytes - size` continuously | Not built. Replaced blocks count until a merge, so each checkpoint would append to the control log. It is only a lower bound when a report arrives |
| Rebuilds stop at 90%, as before | Not built. Six servers at 70% with seven snapshots of half-written volumes need 90.7% after a loss |
| Rebuilds use the whole reserve | Not built. Fully written disks would then accept no empty buddy |
| Refuse all snapshots while any rebuild waits for space | Not built. It stops backups when volumes have one copy |
| Delay the writes of a volume that outgrows its headroom | Not built. It would give moves time, but does not help once the fleet is full |

## Results

Simulator, one seed: 12 servers of 64 MiB, and 120 fully written volumes that take 70%. In each of six rounds every
volume requests a snapshot, some guests overwrite everything, and 60 s pass.

| overwriting guests | snapshots accepted in rounds 1, 2 and 6 | fullest disk's reservation | `ENOSPC` |
| --- | --- | --- | --- |
| 18 | 120, 111, 102 | 87% | none |
| 30 | 120, 69, 69 | 91% | none |
| 36 | 120, 12, 12 | 94% | none |
| 45 | 120, then the run ends | 108% | in round 2 |

With 45, the first snapshots alone bring the fleet to 96%. They have no history, so only a worst-case reservation refuses them.

## Wrong guesses

The first version kept the charge of a refused snapshot. All tests passed, and only this experiment showed it, as
reservations of 119% on disks that were not full.
That bug also hid a gap: a volume of 7% of a disk was refused at 84%, before the warning. The warning now covers that too.

The worst case of a volume was at first only checked at the snapshot's creation, so later volumes took that space. On real
processes, a volume of 35% with one snapshot and one overwrite gave a later neighbor of 48% `ENOSPC`.

Moves make space for a growing volume, but not for its rebuild. On 12 simulated servers at 70%, a volume of 7% reached 55%
with seven snapshots, and still had one copy 10 minutes after its buddy was removed. The status now warns beforehand.
Refusing those snapshots would have stopped that volume's backups after two days, and is not built.
