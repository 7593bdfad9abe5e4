# Trims between snapshots

The records of a run are disjoint groups, so a write under 64 tombstones, one per snapshot, became 65 records. On
two stores of 3 GiB, a volume of 1 GiB was filled, trimmed after each of 64 snapshots, and overwritten, beside one of
300 MiB. One loaded machine, on disk:

| | before, one run | after, two runs |
| --- | --- | --- |
| Live MiB after the snapshots | 1,619 | 1,340 |
| Overwriting the volume | no reply for 40 s | done in 9 s |
| The neighbor's longest write | 42 s | 0.02 and 0.06 s |

## Options

- **Drop a tombstone that follows another.** Reads would not change, but fills would. A copy that has data of version 5
  and lacks everything above 7 needs tombstone 10, even if its source also has tombstone 2.
- **Let a page's rows overlap.** That changes the stored format.
- **One run for all tombstones.** Small trims would still split those of every snapshot.
- **One run per snapshot interval** was built. The base keeps each block's two highest tombstones, so reads of the
  volume never visit these runs, and a weekly trim with seven nightly snapshots creates none. The format is unchanged:
  the runs have filters, and precede the base, which has none.

The first version counted each run's first record towards splitting a shard. A split only repeats those records, and
with the property test's pages of two records the file then exceeded its capacity.

## Remaining costs

A merge of the base still splits the tombstones in memory, in bounded steps, and so does a fill's scan. A read of a
snapshot may take one page of each tombstone run.

## Backups

A repeated trim has a new version, so its range counts as changed. The script now also asks for `base:allocation`, and
zeroes such ranges without reading them. Comparing the two snapshots on the server instead would help every backup
program, but not with a range that is trimmed for the first time.
