# Where the time goes in the outage at full size

## Questions for separate machines

One machine cannot run 2,000 servers at 400,000 writes/s, and a rehearsal at a tenth of the size hid the faults of the [last full run](outage-runs-0.4.0.md).

1. Before any change: where do a request, the failover and the heal spend their time at full size and full load? A cut of one minute is enough for that.
2. After the changes: does the fleet get through the ten-minute outage at that load?

Two more need only a tenth of the fleet, but real tunnels, because their cost per packet is the bottleneck:

3. Does the client's cheaper failover help there, before the second full run is spent on it?
4. How does the p99 after a heal compare with 0.3.0's and with a run without a fault, on the same hosts?

The full runs have 2,016 servers in eight cells, 150,000 volumes and 533,000 requests/s, of which 400,000 are writes. There are 168 server hosts and 48 client hosts of six
cores, and six control hosts of eight. All are shared virtual machines, which tunnel every packet on their own cores. `benchmarks/reference report --time` prints
the figures, and [its page](../../docs/reference-run.md#where-the-time-goes) says how each is counted. Each run was made once.

## Before the changes: `d775d5ce`, with a cut of 60 s

It carried 395,000 writes/s and read 125 GiB back, without a wrong read, a lost write or an error. The load ended 100 s after the heal, with 1,016 volumes still replaying.

| | a write before the cut | failover, by server host | failover, by client host | replay | return of the primaries |
| --- | --- | --- | --- | --- | --- |
| Limit | p50 7.8 ms; p99 77 ms | 0.09 s | 0.09 s | 7.5 s | 7.5 s |
| Half of the hosts had finished; the typical request | 12.3 ms | 3.5 s | 2.3 s | 66 s | 48 s |
| 90% | | 4.5 s | 3.5 s | 113 s | 98 s |
| The last; the slowest 1% | 279 ms | 6.3 s | 6.3 s | Over 121 s | Not in the run |
| Over the limit | 1.6 times; 3.6 times | 69 times | 69 times | Over 16 times | |
| Up to the 90%: Buddy computing | 8% | 11% | 10% | 8% | 8% |
| Buddy in the kernel, sending and submitting I/O | 10% | 12% | 9% | 10% | 10% |
| The tunnel, interrupts and kernel threads | 28% | 32% | 25% | 28% | 28% |
| Taken by the hypervisor | 12% | 9% | 10% | 10% | 10% |
| Idle during disk I/O; otherwise idle | 1%; 41% | 1%; 34% | 0%; 46% | 2%; 42% | 2%; 42% |
| A disk request was outstanding | 78% | 82% | | 77% | 77% |
| What they waited for | Two round trips of 3.75 ms | The clients | Their own uplink | The replay's pacing | The replay |
| Taken from the last tenth of the hosts; from the others | | 14%; 9% | 30%; 8% | 31%; 8% | 25%; 8% |
| Their work over the mean | | 1.06 | 1.01 | 0.98 | 1.01 |

A host has finished the failover when its slowest volume has. By volume, half resumed after 1.0 s, 90% after 1.9 s and 99% after 3.5 s.

**Packets are the scarce resource, and not cycles.** Buddy's own code takes 8% of a server host, and its profile is flat. The host receives 38,000 segments/s, including the
tunnel's own, for 7,900 necessary messages. It makes 17,200 device writes/s for 4,760 writes of a copy.

**The control plane is not the failover's bottleneck.** New leaders existed after 0.20 to 0.31 s, and had made 98.6% of the commits after about 1 s. A volume's
time depended on its client's host: the median was 0.62 s on the best, and 3.4 s on the worst. In the first second, a client host opened about 1,500 connections, received
72,000 segments instead of 45,000, and retransmitted 4,200. Its bare echo rose from 5 ms to between 0.1 and 1.4 s, which also delayed its unaffected volumes.
**Wrong guess** of the last run: that the servers' processors limited the failover.

**The replay waited.** It used 7% of the zone's budget on hosts that were 42% idle, because it yields to the guests' latency. It did not raise the p99. Its tail is the
hosts that lost the most time to the hypervisor, whose jitter it takes for congestion. They had no more work than the others.

**Slow hosts break the stall bound without any fault.** 47 volumes stalled for over 5 s, up to 9.8 s. Before the cut, those had a member or their client on a host that lost about half of its time.

So the order of work was: the client's packets in a failover, slow hosts, the replay's tail, and then packets and device writes per request.

## A tenth of the fleet does not show the client's bottleneck

Two alternating runs of each build had 204 servers, and as many volumes per client host as the full fleet. 99% of the probed volumes resumed within 0.69 and 0.70 s before the
[client's change](client-packets-at-the-cut.md), and 0.81 and 0.67 s after it. With a tenth of the connections, a client host receives only 33,000 segments/s at the cut, and never saturates.
The [replay's floor](replay-ceiling.md) did show: both runs with it healed in 48 s, and without it 275 and 2,284 volumes were left after about 50 s.

## After the changes: `986c8a0e`, with a cut of 600 s

[Results](../../docs/results.md#separate-machines) has its verdicts. **The hosts were worse than in the first run:** before the cut, the hypervisor took 20% instead of 12%, and the echo's
p99 was 93 ms instead of 53. The replay was also three times as large. So the two tables do not isolate any change, and the slower writes are probably the hosts'.

| | a write before the cut | failover, by server host | failover, by client host | replay of 73 GiB | return of the primaries |
| --- | --- | --- | --- | --- | --- |
| Limit | p50 9.4 ms; p99 137 ms | 0.14 s | 0.14 s | 12.5 s | 12.5 s |
| Half of the hosts had finished; the typical request | 18.4 ms | 1.8 s | 3.2 s | 109 s | 63 s |
| 90% | | 2.3 s | 4.3 s | 192 s | 115 s |
| The last; the slowest 1% | 1,049 ms | 6.1 s | 6.1 s | 516 s, with later failovers | 223 s |
| Over the limit | 2.0 times; 7.7 times | 44 times | 44 times | 15 times for 90% | 18 times |
| Up to the 90%: Buddy computing | 6% | 9% | 9% | 8% | 8% |
| Buddy in the kernel, sending and submitting I/O | 9% | 11% | 8% | 10% | 10% |
| The tunnel, interrupts and kernel threads | 25% | 28% | 22% | 25% | 26% |
| Taken by the hypervisor | 20% | 16% | 15% | 17% | 17% |
| Idle during disk I/O; otherwise idle | 2%; 39% | 2%; 33% | 0%; 45% | 2%; 38% | 2%; 38% |
| A disk request was outstanding | 76% | 80% | | 78% | 77% |
| What they waited for | Two round trips of 4.5 ms, and starved hosts | The takeover, and then the leader's commits | Starved servers | The replay's pacing | The replay |
| Taken from the last tenth of the hosts; from the others | | 29%; 15% | 20%; 15% | 34%; 15% | 38%; 15% |
| Their work over the mean | | 1.00 | 1.02 | 1.08 | 1.00 |

The rows on waiting are inferred from the logs and counters. Every client host has volumes on the slowest server host, which is why its last volume is late.

| | before | after |
| --- | --- | --- |
| Volumes resumed: half; 90%; 99%; all | 1.0; 1.9; 3.5; 6.3 s | 0.74; 1.2; 2.3; 6.1 s |
| The same for those whose hosts lost under 15% | 0.90; 1.7; 2.4; 3.6 s | 0.65; 0.86; 1.2; 1.9 s |
| Median of the slowest client host | 3.4 s | 1.4 s |
| A client host in the first second: segments; retransmissions; new connections | 72,000; 4,200; 1,460 | 60,000; 1,600; 180 |
| A server host before the cut: segments/s; device writes/s | 38,100; 17,200 | 35,200; 15,000 |
| Volumes without two copies 95 s after the heal | 2,800 | 4,800, of three times the bytes |

No cell had a storm, although 9 to 22 hosts were starved on average: the leaders got at most 2,000 partner requests/s over 10 s of the outage. Apart from the cut itself, no host opened more than 1,700 connections in 10 s. The
[earlier run](outage-runs-0.4.0.md#the-full-fleet) that had one had a quarter of the cores per server, so this does not isolate that fix either.

The comparison of servers suspected ten, all on one host whose round trips were six times its peers', and took them back after their test. It suspected none of the other starved hosts.

## What stands in the way

| goal | obstacle | measurement |
| --- | --- | --- |
| A write within twice its limit | The median is there. The p99 is that of starved hosts, and a write needs three hosts where the echo needs two | Of 2,145 volumes that stalled for over 5 s, 2,116 had a host that lost 45% or more meanwhile |
| The failover within 0.75 s | A takeover of 0.2 to 0.4 s, and then 12,500 commits by one leader | 53% of the volumes resumed within 0.75 s. In the first run, leaders needed about 0.5 s for 95% of their commits. Smaller cells or standby buddies would shorten that, and neither was run |
| Its tail | A starved host that has the only complete copy. No work can move away from it | The ten server hosts with the slowest medians lost 34 to 64% of their time |
| The replay within twice its limit | By design it yields to the guests, and the limit ignores the hosts' own capacity | Its peak was 1.8 GiB/s, or 16% of the budget, which is more than the guests' 1.5 GiB/s |
| Fewer packets and device writes | Four messages per write, TCP's acknowledgements, and the intent record | See the [write path](write-path.md) |

## The comparison with 0.3.0 is lost in the noise

[Nine alternating runs](../../docs/results.md#against-030-and-a-run-without-a-fault) did not answer the fourth question: the p99 without any fault ranged from 64 to 1,573 ms. It needs hosts that are not shared.
They leave one lead. The longest stalls, here and in the full fleet, are those of busy volumes on starved hosts, which suggests a backlog behind the client's window. That was not traced.
