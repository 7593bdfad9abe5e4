# The io_uring event loop

## Problem

One loop must handle 35,000 replicated writes per CPU-second, and also be small and silent enough
that 2,000 servers run on one machine.

## Decisions

- **A shared receive pool with a fallback.** A buffer per connection would cost 40 connections times
  32 KiB on each server, and far more on a controller. With a pool of 32 buffers alone, 2,000
  readable sockets would be re-armed about 60,000 times, and the last would wait 60 iterations. So a
  socket that finds the pool empty gets one plain `recv`. An idle server without volumes measured
  11 MiB resident, 2 MiB of it proportional.
- **Small rings.** Recent kernels charge ring memory to `RLIMIT_MEMLOCK`, per user. No ring is small
  enough for 2,000 processes in 8 MiB, so a run of that size needs a higher limit.
- **Timers after a pause.** Handling one batch of completions before the timers is not enough: the
  pool and the completion queue bound a batch. Draining the backlog inside one iteration would delay
  all sends, so the loop instead holds only the expired timers over several iterations.
- **Header checksum apart from the payload checksum.** With one checksum per frame, a damaged length
  makes the receiver wait for up to 16 MiB, while the arriving bytes count as signs of life.
- **One HMAC per side.** The two proofs of the handshake are the halves of one digest, because the
  simulator performs a handshake for every connection of every schedule.

## Polling

Polling saves a wake-up per hop, but under a deep queue it would burn the CPU time that batching has
saved. The loop therefore polls only while its mean wait is under 250 us and a wait carries under
6 KiB of socket traffic.

The thresholds are estimates, and the first comparison showed no gain. Three alternating runs of
`buddy bench --queue-depth 1` against 3 servers gave a write p50 of 6.7, 1.2 and 1.5 ms with polling
and 1.8, 1.2 and 1.1 ms without, but other work kept the 32-vCPU machine at a load of 40 to 70. To
repeat the comparison on a quiet machine, set `kPollingDuration` to zero.

On an idle machine, polling lowered the NBD write p50 from 0.59 to 0.35 ms; see
[data-path.md](data-path.md).

[lone-writes.md](lone-writes.md) replaced the mean wait by a rule that recognizes dependent requests.
