# The outage runs of 0.4.0

## Questions for separate machines

One machine cannot run 2,000 servers under load, and its hosts share their pauses.

1. Is the hour after a ten-minute outage quiet at the full load per server? 204 servers, which is about one cell.
2. Do eight cells of 252 servers, each without its leaders, fail over 100,000 volumes within 0.75 s, and heal them without a storm?

## Dividing the machine time

326 core-hours were left. The full fleet needs about 1,330 cores for 400,000 writes/s, which would have lasted 15 minutes. Starting
the machines, the outage, the heal, five more minutes and the read-back take about 28.

| option | outcome |
| --- | --- |
| The full load for 15 minutes | Rejected. It ends before the heal of a ten-minute outage |
| One run of the full fleet on 700 cores | Rejected. It carries about half of the load, and leaves no rehearsal and no hour after the heal |
| A tenth of the fleet at the full load per server for the whole hour, and then the full fleet at a tenth of the load | Taken. Cells share only the root, the control hosts, the clients and the zone budget, so the first run is one cell of the real thing, and the second has all that is shared |

Neither run shows 400,000 writes/s.

The full fleet raised a third question, for the last 9 core-hours: does one starved host still start a storm in a cell of 252 servers
once members no longer probe every disk? The tunnels' cost per packet is part of that storm, so one machine cannot answer it.
