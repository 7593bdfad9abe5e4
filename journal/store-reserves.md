# Freeing space on a full file system

Random writes filled a tmpfs of 2 GiB, and a volume of 1 GiB was deleted. After 30 s no checkpoint had finished and
writes still failed, and a restart helped only one of two servers. The causes:

- Writes, moves and the index all counted on the same ready segments.
- A pass that began before the file system filled had planned with the capacity. Its checkpoint waited for space
  forever, and a deletion needs the next checkpoint.
- A deletion that took effect during a pass raised the garbage, so the pass counted as useless and no other followed.
- A restart looked for allocated segments only just beyond the last used one. This was found by reading the code.

The pool now keeps one reserve for checkpoints and one for moves. A pass checks for space before each move, and ends if
there is none. Allocating a pass's space in advance was not built: it is a 24th of the store.

The same steps now leave 596 MiB free and writes succeed. Before the first error the store holds 2,002 MiB instead of
1,817, for which it moves 2,700 MiB instead of 33 (one run each, loaded machine).

## Failed attempts

- Adding the reserves to the file raised it from below 1.55 to 1.564 times the data in `LoneWritesKeepSmallStoreSmall`.
  The checkpoint's reserve now comes out of the allowed garbage.
- Stopping after one useless pass left 37 MB of garbage beside 35 MB of data. Garbage is counted in sealed segments, so
  a gain below one segment may not show. The cleaner now stops after four.
- Waiting only for a running pass gave `ENOSPC` in 3 of 400 seeds of `DeletionFreesSpace`, just before a pass began.
- With the reserves, `LowBandwidthTest` broke the stall bound. The guess was that zeroing took the last ready segment
  beyond the reserves. It could, and no longer does, but that was not the cause. With 40 seeds instead of 6, about 8 of
  the 120 runs fail with the reserves and 11 without: other disk operations only change which seeds fail.
- Admitting every zeroing let 85,000 to 133,000 scattered trims, or 250 trims between snapshots, use up the reserves of
  a 70 MiB store in 4 of 4 seeds each. No checkpoint finished after that. With a limit on the index's growth, 70 of 70
  seeds free their space.
- The checkpoint's reserve counted index pages only. A tombstone of eight blocks adds ten bytes to its run's filter, so
  an index of 6,820 blocks counted as 3,232, and a cleaning pass waited for space forever.

## Limits

A pass on a full file system moves only what the reserve holds, but reads the whole index. So a guest that writes at
full speed can overtake the cleaner and get `ENOSPC` while garbage remains. Writes wait instead only for a pass that
frees at least the cleaning reserve. A store that was already full under an earlier release has no reserves.
Each restart renews the index's allowance, and snapshots and attaches are admitted without a limit.
