# The drill and the load generator

All figures come from one 32-core virtual machine that was also compiling and testing, at load
averages of 40 to 470. Counts and stalls were stable under that; latencies were not, and none of the
p99 figures from this period says anything about the product.

## One network namespace per host

A partition needs the sender of each packet.

| option | result |
| --- | --- |
| One namespace, a loopback address per process | etcd cannot bind a source address, so its outgoing connections all come from 127.0.0.1, and a member that is cut off still receives messages on them. Not built |
| Match on the socket's user or group | A user namespace without a subordinate range has one of each. Not built |
| A namespace per host behind a router | Chosen. The daemons need no change. 300 hosts take 1.7 s to create and 2,000 take 12-15 s |

The kernel had `tbf` and `htb` but no `netem`, so links have a rate and no delay. Hosts have separate
interfaces, so a zone link needs a device of its own: policy routing sends whatever enters a zone
through a shaped veth pair whose two ends are in the router. 100 MB through a link of 400 Mbit/s took
2.05 s. On an unshaped link the counters showed 1.5% more than was sent, probably retransmissions; they
count against the budget.

A private process namespace replaced all clean-up code: when its first process exits, the kernel ends
the rest.

## Measuring a quiet volume's stall

Probing each of 150,000 volumes every 100 ms would be 1.5 million writes/s. One probe per volume just
after the known fault time gives the same figure, if a slow probe is counted from the fault.

That is still a burst. With 2,000 servers on one machine, the longest stall was 7.55 s, unaffected
volumes stalled as well, and the bench itself ran 2 s late. The likely cause is the 150,000 probes in
0.4 s, so the scenario now probes a sample of 5%.

## A stall that the bench caused

On separate machines, the hottest small volumes stalled for 2-3 s with no fault. The hottest 1% of a
512 KiB volume is one block, overlapping requests run one after another, and 750 requests/s at 6 ms each
cannot finish. In a model of that (256 KiB, 3,000 requests/s) the stall was 4.9 s with 6,752 skipped
requests. Drawing another offset on a conflict, as a page cache would hold the request back, brought it
under 100 ms with none skipped. 2% of the requests still overlap, so that ordering stays verified.

## What the drills found

- **Fixed pairs.** Cutting 5 of 15 racks took both copies from no volume, where about 200 were expected.
  Choosing the least loaded partner had locked 30 servers into 15 pairs, so a lost server's copies all
  had one source. With noise of three copies in the score there are 240 pairs, and each server still has
  133 or 134 copies. The full copies after `server-admin remove` on 9 servers went from 46 s to 27 s.
- **Feedback against availability.** With a second zone cut during the replay, the last unavailable
  volumes waited 34 s while all fills together ran at about 1 MiB/s of a 9 MiB/s budget. With the pairs
  spread, the wait was 11 s. The slow rate matched the floor of the latency feedback, so fills that
  restore service are now exempt from it. With the exemption the wait was 10.5 s, which is no
  measurable gain by itself.
- **Budget use is near its lower limit.** The allocator leaves about 8% for headers, acknowledgements
  and bursts, so the payload tops out at 92-94%. Any back-off then takes the median under 90%: it was
  88.1% in one run and 90.3% in another.
- **Idle cost at 2,000 servers on one machine.** With 16 partners a server wakes about 90 times a second,
  and the fleet took about 20 cores. The controllers got a third of a core each, and the leadership
  changed every 3-5 s after the heal. Niceness alone would not help, because the scheduler groups
  processes by session; the group's niceness must be set too. With that and 6 partners there was one
  change of leader, at the cut.

## Review of two scenarios that changed after they failed

The review was independent of the changes.

| change | verdict |
| --- | --- |
| `full-scale` probes 5% of the volumes | Weaker. Removing a burst of 375,000 writes/s is right, since the scenario's load is 5,000 requests/s. But ten quiet volumes that never fail over escape the sample with a probability of 60%. The scenario now also has `failover_seconds = 5`, which checks every volume in the controller's counts. Route delivery to the client remains sampled. The 7.55 s with all volumes probed stands as a result for that load |
| `full-scale` has 6 partners, and half of its first draft's volume size, request rate and zone budget | The same limits, and the same number of failovers, on a lighter load. It does not test the default of 16 partners, which one machine cannot run |
| `full-fleet` loses two racks of one zone | As strict. Racks of two zones held both copies of 8 volumes, which no system with two copies survives. The same capacity is lost, the limits are the same, and no volume is exempt from the stall bound any more |

With the sample, the stall was 4.45 s and `status` showed the failover complete after 3.9 s, so the burst
explained only part of the 7.55 s. That run broke the replay limit instead, with 1.58 against 1.5: the
probes of all volumes had added to both sides of the ratio. The limit stands, and the heal's rate of about
770 volumes per second is the open defect.

## Causes of four missed goals

- **`fast-writers` stalled for 3.7 s with no fault.** The stall began 10 s after another drill had started
  its prefill on the same machine. The idle controller's appends fell from 12 to 2 per second, and the
  bench's own send delay had a p99 of 279 ms. A rerun on an ext4 disk that four other drills were
  prefilling broke the limit, with 6.3 s from the start of the load, although its slowest request took
  1.25 s. Both stalls were on the same volume. In the rerun it had 128 requests outstanding, and the bench
  counts the time until that backlog halves as a stall. The scenario therefore needs a device that
  carries its 54 MB/s twice over. Neither it nor its limit was changed.
- **`server-kill` stalled for 1.18 s.** The write p99 was already 139 ms before the fault, and the bench ran
  90 ms late. With the bench 12 ms late, the stall was 0.76 s.
- **`zone-lost` used 28% of the budget.** Other work on the machine more than doubled the write latency
  for a minute, and the feedback held the fills at their floor, which did not lower it. A server now
  accepts latency that outlasts seven back-offs as its new reference. The fleet simulator's comparison
  with `budget_scope = server_only`, where the fills do cause the latency, is unchanged by that.
- **`server-remove` is near 90%.** With `budget set --server 10MiB/s` on 9 servers, the last flow raised
  `full_copy_bytes` by 9.46 MiB/s, and the busiest link peaked at 94.6%. The margin stays: at an MTU of
  1,500, headers take 4.4% of a link and the pacer's burst 1%, so a larger lease could exceed the budget.
  The larger risk is the feedback: latency that fluctuates around its threshold never outlasts seven
  back-offs, and a later run used a median of 48%.

## Results of the first complete version

30 servers and 2,000 volumes unless noted; tmpfs except for the first row. None had a wrong read, a lost
write, a client error or a budget overrun.

| scenario | longest stall | worst budget use | replay / changed | heal |
| --- | --- | --- | --- | --- |
| `zone-partition` | 0.83 s | 91% | 0.94 | 20.7 s |
| `zone-pause` | 0.77 s | 93% | 0.93 | 19.6 s |
| `zone-power-loss` | 0.89 s | 82% | 0.92 | 21.6 s |
| `zone-one-way` | 1.36 s | 77% | 0.91 | 22.0 s |
| `controller-kill` | 0.86 s | 91% | 0.97 | 24.1 s |
| `full-scale` (2,000 servers, all volumes probed) | 7.55 s | 87% | 1.30 | 200 s |

The replay can be smaller than the changed bytes, because a block that is overwritten after its volume
has returned is not replayed. It is larger when volumes wait long for their turn, since the changed
bytes are counted only until the hold-down ends.

With the pairs spread and a load average near 20, `zone-partition` stalled for 0.73 s and healed in
18.7 s against a goal of 19.5 s, and in 19.8 s against 20.5 s without latency feedback. At a load average
of 50 it used only 58% of the budget and healed in 26.1 s, probably because the feedback cannot tell
other work on the machine from its own fills. `rolling-restart` stalled for 42 ms and `drain` for 47 ms;
on the busier machine the longest waits had been 221 ms, before any restart, and 378 ms.

## The p99 after the heal, on tmpfs

Drills showed write pauses of 20 to 30 ms on a few volumes at a time, also while nothing was copied. Tracing
`io_uring_submit_req` and `io_uring_complete` on six servers in `second-zone` found the cause: nearly every file
request above 7 ms overlapped a `fallocate` of 9 to 30 ms, which locks a tmpfs file. Two earlier traces saw only
calls of 2 to 6 ms. The slow ones probably touch memory that the virtual machine has not used before; 8 GiB of
`fallocate` in a separate process did not reproduce them. Smaller allocations in the store were not tried.
