# Temporary copies filled an overcommitted disk while others had space

**Found** in the second run ever of `benchmarks/overcommit.py`. The first had passed with 96.7% on its fullest disk. This time two disks reached 98%, the first after 3.5
minutes of the outage, and writes waited until the run was stopped 11 minutes later. The other four disks were at 92, 93, 94 and 97%.

**Cause.** Temporary buddies are chosen in the first seconds of an outage. One disk was then above 90%, and got 19 of them, although its own volumes hardly grew
any more. Its two neighbours got 40 and 42. At 98% the temporary buddies do leave, but by then the volumes whose only complete copy is there wait, and those cannot move.

| option | result |
| --- | --- |
| Spread the temporary buddies evenly at first | By estimate, the two disks would still pass 97%. Nobody knows the growth at that time |
| Let a server refuse temporary writes from 96% | Not built. All volumes would then wait from 96% instead of 98% |
| Let each volume's plan leave a disk above 95% | Not built. All of them would choose the same target at once |
| Move one temporary copy at a time from a disk above 95% to one that is 1 point emptier | Chosen. It reuses the plan that empties a drained temporary buddy |

| three runs with the fix | ext4 | tmpfs | tmpfs |
| --- | --- | --- | --- |
| Fullest disk before the outage, % | 91.0 | 87.5 | 89.5 |
| Emptiest and fullest disk at its end, % | 95.7; 97.6 | 94.6; 96.8 | 94.8; 96.6 |
| Replayed during the outage, MiB | 9.9 | 8.9 | 7.7 |
| Longest write, s | 0.19 | 0.18 | 0.18 |

The failed run had started at 91.1%. The mean of the survivors ends near 96%, so little more can be gained by evening out.

## Two smaller bugs on full disks

- **Endless swaps.** A primary on a full disk gives its role to a buddy with space, which could then replace it. If no server can, rebalancing gave the role back
  after the hold-down: 186 reconfigurations every 40 s in the simulator, on three servers. It now gives no role to a disk on which writes wait.
- **`ENOSPC` instead of a wait.** A write beyond a snapshot's headroom failed once it had been queued for 1 s, even on a disk whose writes must wait. A partial
  write behind a read of 1.3 s reproduces that. Wrong guess: that a lowered `overcommit_percent` leaves disks whose volumes take 98 to 100% of the capacity.
  Writing those volumes three times over caused no error.
