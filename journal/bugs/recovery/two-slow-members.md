# A volume with both members on slow servers stayed slow

**Found** because `scenarios/slow-servers.toml` missed its p99 goal by up to 24 times.

**Cause.** Such a volume left the first suspect, which made the second its only complete member. It then awaited the first for `server_wait_seconds`.
In the history of one run, one volume had 8 of its 62 writes above 20 ms in the judged period, at all times. No other had one outside a single second.

**Fix.** A suspect that is the only complete member awaits no absent copy. The temporary buddy gets a full copy at once, preferably from the retained copy, which
carries no requests. Two simultaneous suspects are left one after the other by the same rule. A primary must be complete, so there is no way without a full copy.

Eight drills ran at once for each commit, with the seeds 201 to 208, on an otherwise idle machine with 32 cores. The machine's processors waited 21 s for their
host in the first run and 3 s in the second, which probably explains the difference between the other volumes.

| write p99 from 90 to 120 s, over the earlier one | `66dd06b4` | `110d63c5`, with the fix |
| --- | --- | --- |
| The volumes that were on the faulty servers | 4.5, 17, 13, 2.0, 1.5, 1.6, 42, 2.2 | 1.05, 1.05, 0.91, 1.00, 1.05, 0.95, 0.92, 0.88 |
| The others | 1.4, 2.8, 1.6, 1.8, 1.7, 1.7, 1.9, 2.8 | 1.00, 1.43, 0.96, 1.05, 1.05, 1.00, 0.78, 1.04 |
| The disk is confirmed after, s | 66, 39, 48, 52, 39, 72, 39, 49 | 35, 39, 63, 37, 38, 35, 46, 43 |

The drill's limit of no full copy now allows the size of exactly those volumes. The runs copied 1 to 2 MiB for them.

**Left.**

- Three of the 16 confirmations took over a minute. In one traced run, failovers had already emptied the throttled disk, which was then rated normal until its
  volumes returned. The late runs were not traced.
- The first version of the simulator test put a quarter of all writes on the slow disk. It was then busy, had the highest load and had never carried more, so it
  was not judged within 90 s. Such a disk looks like a healthy one at its rate limit. The test now has a lower rate, and the manual names the limit.

## A suspect without links

Schedule 940588 never converged, because its suspect failed every test for 600 s. With `partner_count=2` and zones of unequal size, that server had no partner.
Its links closed once its volumes had left, so its round trip had no measurement. During a test, the leader now adds partners until two are usable.
