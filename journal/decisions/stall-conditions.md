# The stall bound without an exception for repeated takeovers

## The back-off

Each takeover tripled the next one's allowance, up to 15 s, so that overloaded leaders stop deposing each other. Killed,
paused and partitioned leaders counted too, and the fourth broke the bound at 150,000 volumes.

| option | result |
| --- | --- |
| A fixed limit | Leaders whose first work exceeds it depose each other without end |
| Count only leaders that outlive their term | Pauses and partitions still count |
| A limit, unless this controller's own processor time shows an overload | Chosen. A standby that deposes an overloaded leader becomes the next one, so no message is needed |

The limit comes from `FailureOfPrimaryAndLeaderFitsAfterRepeatedTakeovers`, with every latency near its maximum. The
first guess, 1.5 s, exceeded the bound. So did 1 s, in one of 44 phases. With 0.7 s the longest of 100 stalls is 4.9 s.

In the fleet simulator, 10,000 servers lose the leader's zone. Each row is one run on a loaded machine.

| build and model | takeovers | longest gap between appends | longest stall |
| --- | --- | --- | --- |
| Before | 1 | 0.39 s | 7.6 s |
| After | 1 | 0.47 s | 7.5 s |
| After, with 5,000 gateways and 5 us per packet | 1 | 0.49 s | 20.7 s |

So the model never needs the longer back-off. It stays because real control hosts were slower than the model.
**Cost:** if every new leader is descheduled or blocked for over 0.7 s, the takeovers continue until that ends.

## Real processes

The longest stall on one 32-core machine with a load average of 50 to 140. The first three rows are nine servers on
tmpfs at `nice -n -10`, with 2,000 skewed requests/s over 100 volumes. The others are one run of `test_gray_failures.py`.

| fault | stall |
| --- | --- |
| Server killed | 41, 47, 72 ms |
| Server paused | 171, 186, 228 ms |
| Server cut off | 175, 189, **254** ms |
| A port drops packets above 1,000 bytes; a frozen file system; packets 1 s late | 0.7 to 1.5 s |

## Durations

The files of health estimation, reconfiguration and takeover, with etcd's watchdog, had 44 independent durations. Eleven
repeated another one and are now derived from it, with unchanged values. The goal of 25 was missed: merging more would
change behavior.

## Seeded bugs

The script ran all tests for each bug, so the detecting test of each is now recorded. Four bugs got a directed test.
One of them, `stalled_client_asks_for_no_handover`, had begun to pass its test when clients started to report backlogs
with the same request.

## Stalls of over 5 s directly after a takeover

The model that changed the store's recovery found that `FailureOfPrimaryAndLeaderFitsAfterRepeatedTakeovers` passed only in its
own phases. Its change had merely moved them. Traces of the standbys' reads showed three losses of time:

- A server counted as overdue only until it became absent, at 0.7 s. A standby whose slow reads missed that interval used the idle
  timeout, until a partner's report went unanswered. An absent server now counts for 2 s more.
- After its timeout, a standby read the log once more. The takeover's compare-and-swap checks the same, so on a slow log it
  replaces that read.
- A controller that had lost a race read back its append, stepped down, and read the same page again. It now applies the first.

| build | runs over 5 s | mean, s | longest, s |
| --- | --- | --- | --- |
| Before | 5 of 2,000 | 4.63 | 5.11 |
| Only the second change, which was the first guess | 3 of 2,000 | 4.60 | 5.17 |
| All three | 0 of 4,000 | 4.03 | 4.96 |

The first change at first compared the standby's number of disks with the leader's. A server that a standby had never heard then
shortened its timeouts, and `KillOfRecentlySlowLeaderStallsAReconfigurationBriefly` failed.

**Cost:** for 2 s longer after the loss of a tenth of the servers, a leader that pauses for 175 ms is replaced.
**Test:** also `FailureOfPrimaryAndLeaderFitsInTheWorstPhasesAfterATakeover`. The margin is only 45 ms.

## A paused server after a long delay

**Open.** `StallGoalTest.PausedServerIsReplacedQuicklyAfterALongDelay` stalls for 806 ms, because a timeout remembers a delay for 30 to 60 s.
With a memory of 4 to 8 s, that test and the other simulator tests passed, and links with 0.5% and 5% loss caused no more failovers in 20 seeds.
It was not kept. The miss would remain within those seconds, and a server that pauses less often would probably lose its roles at each pause,
which was not measured.
