# Where the time goes in the outage at full size

## Questions for separate machines

One machine cannot run 2,000 servers at 400,000 writes/s, and a rehearsal at a tenth of the size hid the faults of the [last full run](outage-runs-0.4.0.md).

1. Before any change: where do a request, the failover and the heal spend their time at full size and full load? A cut of one minute is enough for that.
2. After the changes: does the fleet get through the ten-minute outage at that load?
