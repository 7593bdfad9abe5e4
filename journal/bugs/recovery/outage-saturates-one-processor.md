# A zone's outage can saturate one server's processor

**Open.** **Found by** the unit tests: `MixedSizesKeepTheP99BelowASecondOnBusyProcessors` had a p99 of 7.9 s with its seed 10.

All runs are `buddy simulate-heal --bottleneck processor --mixed --rate 800 --outage 8 --timeout 10`, one per seed. A run *misses*
if the p99 after the heal exceeds 1 s, and *stalls* if a small write takes over 5 s.

## Cause

**Wrong guess:** a regression from the rule for large log batches (`08372b6d`), because seeds 7 and 10 pass without it. Over 60 seeds at 70% use,
though, seeds 7, 10, 31 and 53 stall with the rule, and 28, 31 and 53 without it. The outcome of one such seed changes with any change of timing.

A trace of each server's use shows one server at 100% in every bad run, while most others stay below 80%.

- In seeds 31 and 53 the outage itself saturates it. In seed 31 it gets no empty buddy, and only becomes the primary of 55 volumes instead of 33.
- In seed 7 it is at about 80%, and in seed 10 at 97%, until a burst fills its queue. It then never recovers. The advice for
  [large parts](../../decisions/processor-shares.md) covers only the bulk window. The overload window still splits requests, which costs more time per byte.

## Attempts

| change | 70%: seeds 7 and 10 | 80%, of 40 seeds: misses; stalls | 75%, of 100 seeds: misses; stalls |
| --- | --- | --- | --- |
| None | Both miss | 7; 5 | 9; 7 |
| A server far above the mean load counts with its whole excess when buddies are chosen | 7 misses | 7; 5 | |
| Parts of 64 KiB in the overload window too | Both pass | 2; 6 | |
| The same, and the first change | | 3; 8 | |
| The same, and during a drain too | Both pass | 6; 7 | |
| Parts of 64 KiB unless overdue writes fill the overload window | Both pass | 6; 6 | |
| The same, only while that window has not shrunk | Both pass | | 8; 7 |

No change reduced the stalls. Large parts in the overload window also have a price where a link is slow while a processor is busy. With the advice
forced on, the longest quiet request of `FortyVolumesSaturateSlowLink` rose from between 1.1 and 2.1 s to between 1.1 and 4.9 s. All were undone, although
most would have passed the test. Not tried: a second advice for a saturated loop, and moving primaries off such a server during an outage.

## Tests

Seed 10 is now an expected failure. It had guarded two rules, so each has its own test with the same limit of 1 s.

| seed | p99 in ms | without the rule |
| --- | --- | --- |
| 4, for buddies that are chosen by load | 90 | 4,194 |
| 27, for large parts | 86 | 2,097 |

The [client's changed pings](../../decisions/client-packets-at-the-cut.md) then moved the misses among seeds 1 to 40 from 7 and 10 to 4 and 31, with the
same p99 in the others. So the three seeds are now one test, which accepts one miss as before, but of any of them.

[Fewer device requests](../../decisions/write-path.md) tipped seed 10 again, with either of two unrelated changes alone. Seeds 1 to 30 had one miss before and two afterwards. A first replacement
required five of seven seeds, but would have passed without either rule. These are the seeds from 1 to 40 above 0.5 s:

| rule removed | seeds | after an unrelated change of the servers' pings |
| --- | --- | --- |
| None | 4, 10, 31 | 4, 10, 31 |
| Buddies that are chosen by load | Also 9, 12, 28, 40 | The same three |
| Large parts | 10, 27, 28, 31 | 10, 12, 27, 28, of seven that ran |

So no seed guards the first rule for long. `EmptyBuddyTest.NewLeaderAvoidsABusyServerAndTheBuddyOfABusyVolume` fails without it. `LargePartsKeepTheP99BelowHalfASecondOnBusyProcessors` requires two of
the seeds 12, 27 and 28, and fails without the second. Seeds 4 and 10 are the expected failure.
