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

## Remaining

With 9 servers and 15 kB/s, 3 of 60 seeds still exceed the bound. In the two that were traced, the slow server gets a grant,
because its partner's report has just expired or its partner's attempt has failed. Its prepare then costs 2 s. Nothing
measures the bandwidth of an idle link. `LowBandwidthTest` runs this fault without the earlier overload.
