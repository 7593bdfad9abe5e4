# Writes in flight to temporary buddies took reserved space

## Symptom

`test_outage_leaves_reserved_space` failed in a CI run on a loaded machine. A store of 83.2 MiB held 84.4 MiB when it
reported the end of its spare space. The next overwrite of a healthy volume made it full, and waited until the absent
server returned.

## Cause

The margin of 2% had to cover three amounts, and nothing bounded them by it:

- Each primary could have a tail of 4 MiB in flight when it learned of the shortage.
- Each prepare stored such a tail, even on a disk without spare space.
- The monitor counted a write at its arrival. If the write then waited in a queue, an update forgot it.

## Fix

Each link has a window for data to copies without a reservation. The receiver sets it, to 1% of its capacity divided by
its links. A primary drops its unacknowledged tail before a prepare that does not fit. The monitor counts a write when
the store receives it.

The cost is throughput to temporary buddies on small disks, down to 256 KiB per link and round trip. A disk of 1 TiB
with 32 links has windows of over 300 MiB.

Three other designs were rejected without being built:

- A margin of one tail per temporary buddy stalls writes on empty disks with many volumes.
- A buddy that refuses an entry blocks the reads and attaches behind it.
- A window that grows with the spare space is too large when a delayed link delivers it after others have used that space.

Two amounts remain outside the bound. A proposer that was not the primary, or has restarted, sends its whole tail,
because that may hold acknowledged writes, and a refusal would stop the volume's reads too. And the minimum windows add up
to more than 1% on a disk with less than 25 MiB per link.

## Test

`tests/test_unreserved_writes.py` pauses the temporary buddy's server while the primaries fill their tails. Without the
fix, `test_tails_for_a_paused_temporary_buddy_leave_reserved_space` failed in 3 of 3 runs, and
`test_tails_in_prepares_leave_reserved_space` in 2 of 3. `UnreservedWindowTest` covers the window.

The model that tested this change found a new stall. With 128 MiB disks, 15 ms syncs and 80 busy volumes, a quiet volume's write took
5.5 s instead of 1.1 s, because the window's queue was FIFO. See [the fix](../recovery/quiet-volume-waits-for-the-window.md).
