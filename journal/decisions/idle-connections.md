# The cost of idle connections

## Problem

After the [packet census](packet-census.md), an idle server with a fleet's connections still received 416 segments/s,
three quarters of them from clients that pinged both members every 0.8 s. The census's 5.55 segments per request
came from 30 client loops. With about 130 clients per server, a lone write took 7.4.

## What each change gained

`benchmarks/run connections`: 24 servers, 1,800 volumes, 600 clients and a gateway with 30 volumes, on loopback and
tmpfs. The 32-core machine had a load average of 35 to 160, which inflates CPU times. Each row adds to the one above.

| change | runs | idle server: received/s | wake-ups/s | % of a core | idle gateway: wake-ups/s | % of a core | segments per write |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 5 | 405-421 | 270-286 | 1.4-1.8 | 298-339 | 1.6-3.0 | 7.37-7.57 |
| A gateway's loops share their controller connections | 1 | 417 | 282 | 1.7 | 283 | 1.3 | 7.47 |
| Clients ping every 18 s | 1 | 111 | 130 | 0.74 | 118 | 0.53 | 5.54 |
| The client ticks only while it has work | 1 | 112 | 125 | 0.80 | 35 | 0.16 | 5.51 |
| A monitor postpones its timer when a wait ends | 3 | 110-112 | 96-98 | 0.60-0.71 | 31-32 | 0.14-0.18 | 5.32-5.54 |
| A link that only receives requests pings once a second; sessions are scanned every 15 s | 7 | 110-114 | 94-100 | 0.55-0.63 | 31-32 | 0.13-0.16 | 5.14-5.51 |
| Rejected: idle links between servers ping once a second, instead of the last row | 1 | 71 | 64 | 0.45 | 41 | 3.7, unexplained | 5.35 |

The last accepted row's gain per write is within the variation between runs. Three runs gave no count per write, because
the load had ended before the sample or did not start. Only the last five runs divided by the sampled interval's writes,
and the others by the whole run's mean rate. Those five gave 7.46 before, and 5.14, 5.38 and 5.51 at the end.

Of the remaining 112 segments/s, 80 come from partners, 18 from controllers and 13 from clients. The interval is
18 s because TCP's keepalives start at 20 s, on both sides.

## A quiet guest's first request

The census had kept the pings because only they found a cut between a client and its primary in advance. A request that
found it took 840 ms, mostly for the report window, which outlasts a retransmission. A second connection gives that
evidence in 50 ms, and also repairs a half-open connection, in 151 ms. Only a missing TCP handshake counts as a cut, so a
slow process does not. With real processes in network namespaces, a write directly after the cut took 228-236 ms instead
of 831-858 ms, in three alternating runs. A write seconds after the cut now takes as long, where it took 26 ms.

Only paths that were idle for a second get a second connection. A busy path is measured by its replies, and
reconnecting it would repeat its data in a network that may be congested.

**Wrong guess:** that two witnesses at the client suffice. The cut of a silent primary was confirmed after 200 ms, and
its heartbeat is overdue after up to 225 ms. In between, the buddy was granted a swap with the silent server, and the stall was
371 ms. The buddy now pings the primary at the first complaint, and reports the complaint's age only after the echo.

## Whether the holder lives

The primary probes a client when another one asks. The costs:

- A client that asks 3 to 21 s after the holder's last frame waits up to 3 s, where it attached at once.
- In that period, the first `volume show` still reports a silent holder as connected.

The probe alone fenced live holders: for up to 18 s after a firewall had dropped the connection, and when TCP
retransmitted the probe too late after a cut. The primary now also reports the volume to the leader once a second. The
leader repeats the route, and the holder pings its primary and reconnects. With real processes in network namespaces,
one run each, a holder had kept its volume through a cut of 1.6 s and lost it from 1.8 s. It now kept it in all five
cuts of up to 2.8 s. A holder that got no routes [still depended on the probe](../bugs/attachments/holder-without-routes.md).

Waiting for the holder's next idle ping would delay every replacement of a dead host by up to 21 s. Repeating the route
at each subscription would cost a volume's readers a quadratic number of messages.

After a server's reboot the holder's channel is half-open, so a client pings the primary of each new epoch. One that gets
no routes reconnects only at its next idle ping.

## Idle links between servers keep their pings

The stall of one write in an otherwise idle simulated cluster of 24 servers, as the mean and the maximum in ms over 10
seeds. These runs preceded the shorter takeover.

| fault, and when the write follows | pings every 0.5 s | 1 s | 18 s |
| --- | --- | --- | --- |
| The primary's zone with the leader, after 0.3 s | 259, 388 | 296, 385 | 385, 524 |
| The same, after 0.6 s | 33, 124 | 118, 249 | 272, 368 |
| The same, after 3 s | 0, 0 | 0, 0 | 154, 155 |
| Only the pair's link, after 1 s | 19, 126 | 324, 656 | 679, 721 |
| The buddy, at once | 174, 225 | 174, 219 | 174, 222 |

Heartbeats replace the pings only while the leader survives. A server has at most 16 partners, so this cost does not
grow with the fleet. The clients' interval does not affect a zone cut: 424 and 425 ms over 120 seeds for the primary's
zone, and 414 and 418 ms over 300 for the buddy's (411 and 457 ms in a first sample of 120).

## Not done

| option | reason |
| --- | --- |
| An index of replicas by peer | Link changes already share one poll per loop iteration, and the same poll runs five times a second for roughly a tenth of an idle server's CPU time. |
| An unanswered ping counts in a link's round trip | It cut needless moves under uniform congestion from 109 to 44 of 300 seeds, but the overload rule leaves none with or without it. |
| Sharing controller connections below `RouteDirectory` | Lookups, pages of names and addresses are per session, so the frames would need the same logic again. |
