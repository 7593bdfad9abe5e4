# A lost segment is taken for a lost server

**Found by** the model that tested overloads in the simulator. It continues [queue-taken-for-lost-partner.md](queue-taken-for-lost-partner.md).

**Symptom.** In `StormTest`, a zone outage loads the remaining links to 96%, and they lose 0.5% of their segments. Requests took up to 30 s.

## Causes and fixes

The first guess was a congestion collapse. But with every change of a serving pair disabled, the longest request still took 30 s.
A timeline of each volume's queue showed four volumes that served nothing at all.

1. A link was unreachable after 150 ms, and TCP retransmits after 200 ms. With one lost heartbeat, that replaced a working server at once.
   When the zone of the other member then failed, the volume had no complete copy, and waited for a fill over saturated links.
   Now the silence of a busy link must last 220 ms plus four round trips, at most 1 s. A silent zone keeps its short timeout.
2. A hash chose the empty buddies, so a server was a member of 8 to 16 volumes where 12 fit its link. Now the disk with the fewest
   empty buddies of this outage goes first.
3. The client of an unavailable volume sent all its refused writes again every 200 ms, which added up to 77% to the requests' bytes. Now
   they take turns, and the first success releases the others.

Each cell has the mean and the maximum of 40 seeds, in the simulator.

| fixes | zone outage: needless reconfigurations | longest request, s | load above capacity: reconfigurations | loss alone: reconfigurations |
| --- | --- | --- | --- | --- |
| None | 18.2, 50 | 10.6, 28.5 | 10.2, 72 | 4.6, 17 |
| 1 | 9.9, 33 | 6.6, 10.5 | 2.7, 31 | 0.2, 3 |
| 2 | 13.9, 54 | 8.8, 25.2 | | |
| 3 | 17.5, 67 | 10.0, 30.9 | | |
| All | 1.5, 18 | 2.1, 7.3 | 2.6, 28 | 0.2, 3 |
| All, 100 seeds | 1.9, 31 | 2.3, 15.3 | 2.8, 44 | 0.3, 4 |

**Costs.** A paused or isolated server is replaced after 220 ms at the earliest, not 150 ms. Where round trips take 40 to 200 ms, its detection takes
220 ms longer. The writes of a volume that was unavailable need one more round trip to resume.

## Failed attempts

These had 20 seeds each, and were measured without the first fix.

| attempt | result |
| --- | --- |
| A server whose links were delayed tells the controller, which then waits 300 ms for its heartbeat | 7 of 20 seeds still had a reconfiguration under loss alone, and the longest request of the outage was 31 s |
| Balance all memberships, not only the new ones | No better, and it needs a count per disk in the state |
| The primary does not refuse a logged write after 3 s | No change |
| A floor of 256 KiB/s for the fill of an unavailable volume | 23.3 s instead of 23.5 s |
| Without a backlog, a serving pair declines a link with a round trip above 100 ms | 12.8 reconfigurations instead of 13.6 |
| A serving pair moves to a delayed server only if that has two fewer memberships | 4.5 instead of 13.6, but `*WithABacklogUsesItsOnlyTimelyLink` stall for 7.9 s |
| An overloaded cluster ignores a client's backlog | 3.0 instead of 13.6. Rejected: a volume with a timely spare link would wait up to 30 s, within the bound's conditions |
| The controller delays the second witness, instead of the link's timeout | Like the first fix, but a paused server cost up to 394 ms |

## Left

In 10 of 100 outages a request still takes over 5 s, in two of them over 10 s. Pairs with a backlog still move between saturated links, and
two losses in a row with a lost heartbeat still replace a server. `StormTest` keeps those as expected failures, with lower ceilings.

**Tests.** `StormTest.RetransmittedRepliesAndHeartbeatsCauseNoReconfiguration`, which fails in 14 of 20 seeds without the first fix,
`StormTest.ZoneOutageSpreadsEmptyBuddiesEvenly`, and `ServiceRestorationTest.ClientOfAnUnavailableVolumeRepeatsOneWriteAtATime`.
`ChurnTest.PrepareOutlastsARetransmissionDuringAnOverload` no longer detected its seeded bug, so its reply now needs two retransmissions.
