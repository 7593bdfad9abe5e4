# Admitting a lost disk again

## Problem

A server that started once without its data disk registered a new one. The controller recorded the real
disk as lost and erased its coverage, so it was quarantined when it came back. That cost a full copy of
everything, and if the partner failed meanwhile, the volume was gone although all its data existed.

## Options

1. Refuse a new disk until an operator confirms it. A wiped or replaced disk would no longer heal by itself.
2. Treat the old disk as absent, not lost. Every rule that lets a restarted member give up a lost partner
   would need a third state, and a wiped disk would leave its data with one copy for 15 minutes.
3. Record it as lost, but keep its coverage aside until the pair is complete. Chosen. Failover and
   placement see a lost disk as before. The commit that replaces a lost member cuts the kept coverage like
   any other, so the disk returns as a retained copy. The existing position check rejects an old image.

The controller cannot tell an empty directory from a wiped disk, so two things are added. A server reports
its mount point, and a new disk on a file system above the recorded one is refused. That is the real
accident, and it would also fill the root file system. For the rest, full copies wait 30 s, which is
small beside a rebuild. Later returns still save whatever has not been copied.

## Duplicates and swaps

Accepting a store under another server's name would change its zone and could put both members on one
device. It is refused, with the owner's name in `status`.

A duplicate with the same name used to retire the original whenever that was briefly absent, because its
position was lower. An old store at another address is now refused instead. A position alone cannot expose
a duplicate that has run on by itself, so a process's first change to the store is its incarnation.

## What the simulator found

- A lost member that is replaced before any write has empty coverage. Loading a snapshot dropped such
  records, and replaying the log kept them, so two controllers disagreed (1 of 6,000 schedules).
- A removed server now returns with its data. The fault generator counted its disk as gone for good, and
  damaged a second one (4 of 20,000). It now waits until the server has given the disk up.
- A queued removal revoked only earlier grants. A later grant to that disk was committed after the removal, and erased the
  record of its lost copy, so the intact disk was quarantined on its return (1 of 1,094,600). A disk with a queued change now
  gets no grant as a candidate.
