# Overload of a server's processor

## Problem

In simulated heals with mixed sizes at 70% use of the processors, requests waited for 6 to 23 s. Three fixes in the client had
failed, because a client cannot tell a busy processor from a slow link, or whether it is above its share. So the server was to name the
resource and assign the shares.

## Designs

*Closed loop* is six simulated volumes with 64 requests of 4 KiB each, beside 24 quiet ones, at 200 us per event. The ranges cover three
seeds. *Heal* is `simulate-heal --bottleneck processor --mixed --rate=800 --use-percent=70 --outage=8`, with one run each of seeds 1, 3,
10 and 16.

| design | closed loop: quiet p99, ms; MiB/s | heal: longest small write, s | heal: worst p99, s |
| --- | --- | --- | --- |
| No advice | 41 to 64; 41 to 61 | 0.16, 0.19, 6.0, 19.9 | 0.08, 0.06, 0.09, 18.9 |
| A max-min fair rate per volume | 131 to 187; 9 to 11 | | |
| Volumes above the mean count as bulk from 70% load, with large parts (`16c960b2`) | 13 to 18; 4 to 7 | 0.59, 0.20, 1.9, 0.56 | 0.33, 0.16, 1.8, 0.36 |
| The same from 95% | | 0.18, 0.09, 1.3, 0.16 | 0.09, 0.06, 1.2, 0.09 |
| **Only large parts, from 50%** | as without advice | 0.18, 0.09, 0.16, 0.16 | 0.09, 0.06, 0.10, 0.09 |

- **The overload was the window's own.** A bulk window took the loop's queue for a link's, and split requests into parts of 4 KiB. That
  raised the use from 70% to 100%. With parts of 64 KiB the same load fits. The earlier attempt with large parts failed only because the
  client applied it to slow links too.
- **A rate is worse than nothing.** Paced requests arrive one by one, so the loop loses its batches. It stayed fully used at a fifth of the
  throughput. The simulator charges per event and not per request, which exaggerates that. This design was not kept in a commit.
- **Shares as windows** shorten the quiet p99 threefold in the simulator, for a tenth of the throughput. On two real servers with one core each,
  60 volumes with 64 writes each left the quiet p99 at 66 ms against 78 ms, and the throughput at 59,000 writes/s, in one run each on a
  loaded machine. That is within the noise. Those loops used 67% of their cores and waited 26% for them, and it was not checked whether the advice applied.
- **Wrong guess:** that the lateness of a timer measures the loop's queue. The backlog stays in the sockets, so a loop that answered after 200 ms ran its timers 1 ms late.

## Left

Tenants that saturate a loop with small requests still raise the quiet volumes' p99 to 40 to 80 ms. Their longest stall was about 100 ms.
Twice the usual p99 needs an order inside the loop, which must then read all sockets ahead of the work.
