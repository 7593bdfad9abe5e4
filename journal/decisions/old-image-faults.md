# Making the schedules find the restart proof's defects

## Problem

An audit of 0.2.0 found three losses of data in the restart proof by reading the code. 91,000 schedules had found none
of them. Each needs four or five faults within a few hundred milliseconds, one needs a fault that did not exist, and
the durability check exempted another.

## Options

1. More schedules with independent faults. The audit had already tried that.
2. Directed tests alone. They show only the defects that someone has thought of.
3. Compound faults: one incident with random steps, which overlaps with all other faults. Chosen. The steps use only
   partitions, crashes, disk images and the existing protocol messages, so they know nothing of the proof and outlive it.

The incidents were written by someone who knew the three defects, and the rollback was tuned until it found the first
one. So the figures show that the schedules now reach these states, not that they would have found them unaided.

## Results

The runs used the product code of `4b5aa8b` with the new faults and checkers. The table has the number of schedules up to
the first failure, whose trace was read to confirm the cause.

| generator | first seed | a fill skips a block whose overwrite is rolled back | the only intact copy is released | a deposed primary serves beside a duplicate |
| --- | --- | --- | --- | --- |
| First version | 100000 | Not in 4,000 | 790 | Not in 4,000 |
| Longer incidents; clients change sides at a reconfiguration's messages | 200000 | Not in 9,000 | 872 | 5,533 |
| The partner stays down longer than the old disk | 400000 | Not in 9,900 | 206 | 3,025 |
| The crash follows a fill's result, and may outlast the requests' timeout | 600000 | 3,436 | 764 | 3,949 |

In 11,900 schedules, the last version had 3, 23 and 6 failures with those three messages.

The skipped block was the hard one. A client that repeats its write gives the block a new version, which repairs the
target. Rolling back a disk at a random time during a drain was therefore not enough.

## What else it found

A server that was cut off while its duplicate registered kept its connection to the leader, which had silently ended its
session. It never registered again, kept its released copies, and appeared in no warning. That failed 3 of 1,000
schedules. Only a removal used to send `REGISTRATION_FENCED`; now every logged change that ends a session does.

Seed 930014002 was the mirror image: a registration on an abandoned connection readmitted a disk that its server had
quarantined since. Known and new disks already required a connection younger than the disk's last record. Lost disks
now do too, and retiring an already lost disk counts as such a record on every controller. Recording the retired
incarnation instead would have missed a delayed registration of an earlier process.

## The control log

One old etcd disk loses no entry, so for the simulated log that fault is only an old position file. A rollback of the
whole log is promised to stop a controller only if that has stored a later position, so the schedules roll it back only
behind all three. They then require that nobody appends, and that the cluster continues once the right log is back.
