# The stall bound for requests behind the first

## Problem

`StallChecker` measured from a volume's last progress, and the tests near the latency limits sent one write. A review
let each volume write ten blocks per second, with round trips of 200 to 390 ms and disks of 50 to 95 ms. Requests
then took 5 to 15 s, and the checker passed nearly all of those runs. They are inside the bound's conditions: 40 kB/s is
below the window's minimum rate, and unlimited links to another server existed throughout.

The checker now counts a request's whole wait, unless the volume's requests overlap or exceed 128 blocks.

## Results

The longest request of a simulated run, in seconds, over 20 seeds each with 3 and with 9 servers. All links had been slow
shortly before, so the leader counted the cluster as overloaded. A request can be up to 0.9 s older than the fault.

| fault | before | after |
| --- | --- | --- |
| A server is cut off | 4.7-7.8 | 3.2-3.6 |
| The client is cut off from a server | 5.6-7.2 | 3.9-5.2 |
| That link carries 20 kB/s | 6.3-10.8 | 3.5-4.8 |
| A server's links to its peers carry 15 kB/s | 5.9-14.8 | 3.8-5.0, and one violation |

## Causes

| cause | rule | without only that rule |
| --- | --- | --- |
| A failover of 2 s reset the client's window to one block, which then grew once per 0.8 s | A new epoch raises it to the minimum rate for two round trips. Below 8 ms that changes nothing | It was the first change, and by itself took a cut from 4.8-6.1 s to 3.3-3.6 s in six runs |
| An idle link looks timely. A rejoin over it timed out, and was repeated directly after the renewal | A failed rejoin doubles the hold-down | 18 of 40 runs violate the bound |
| Pings wait in the growing queue, so degradation needed up to 6 s | With a backlog of 2 s, one late round trip suffices | 12 of 40 between servers, 27 of 40 for the client |
| Only the buddy knew of the backlog, and the primary repeated its refused report after 1 s | The primary reports its own | 11 of 40 |
| A backlog on the client's path did not end an overload's postponement | It does | 29 of 40 |
| The slow server replaced its healthy partner, and its prepare timed out | A member with several impaired links ranks lower | 5 of 40 |

The counts compare with 3 of 40 between servers and 0 of 40 for the client. At that time the last rule only broke ties.
Ranking it above the members' turns left 1 of 40. Making a backlog's grant accept a lagging link changed nothing in 60 seeds.

A client also reported the old pair's backlog to each new pair, which the third rule would have turned into further
failovers. The age now restarts with the epoch.

## Cost

In 300 seeds of `OverloadTest.BurstOnSaturatedNetworkFinishes`, the client's and the members' rules raised the mean from
46.7 to 47.9 s, and the commits for 16 volumes from 9.8 to 13.5. No seed exceeded the test's limit, against one before.

## More seeds

A change of the store's disk timing moved violations into the six seeds of `LowBandwidthTest`. With 40 seeds, 8 of its 120 runs
violated the bound. The rules were added in this order, and the first two were only measured together.

| cause | rule | violations with 40 seeds | with 120 seeds |
| --- | --- | --- | --- |
| The client's link alternated between slow and silent, and each change restarted the wait for a second witness | A backlog has used up the detection time | | |
| The slow server reported first and got the grant. Its prepare timed out | With a backlog, its partner takes the grant of a member with several impaired links | 1 of 120 | 6 of 360 |
| That grant ended the epoch before a backlog existed | The same once a slow pair's epoch has ended | 1 of 120 | 4 of 360 |
| No link of 300 ms was three times faster than the slow one, so the leader chose a server without a link. The handshake outlasted the first timeout of 150 ms | A backlog accepts any timely link, as a stall does | 0 of 120 | 2 of 360 |

Preferring measured links changed nothing before the last rule, because all of them had been rejected as too slow.

The first rule at first also applied to a silent partner. `BurstOnSaturatedNetworkFinishes` then exceeded its limit in 10 of 300 seeds,
against 5 without the four rules. With that rule limited to a client's complaint, 18 of 900 exceed it, against 16.

## Silent links of the slow server

With 9 servers and 15 kB/s, 3 of 100 seeds still exceeded the bound, and 1 of 100 after an overload. The guess was that nothing measures the
bandwidth of an idle link. That is true, but was not the cause. In all four traces the slow server reported one lagging link and two or three
*silent* ones, and the leader counted silent links only for a stalled pair. So the slow server got the grant, and its prepare cost 2 s.

Silent links to servers that the leader hears now always count. Then 0 of 200 seeds exceed the bound in either case, and the longest stall
is 4.4 s. `LowBandwidthTest` is strict again.

## A backlog that no member knew of

The model that wrote a test for the seeded bug `primary_reports_no_backlog` found this one. A client reported its backlog only to the buddy.
If it could not reach that, and the pair's link carried 80% of its writes, its window kept the primary's own queue below 2 s. After an
overload the pair then stayed for 30 s, and requests exceeded the bound. Such a client now reports to the primary.
The test is `ChurnTest.BacklogEndsThePostponementAlthoughTheClientCannotReachTheBuddy`.
