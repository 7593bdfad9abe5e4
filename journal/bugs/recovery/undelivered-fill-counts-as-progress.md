# A drain kept a target behind a link that dropped large packets

**Found by** the model that tested the control plane. A drain of 16 MiB had not finished after 240 s, although another target was
reachable. Status counted about 1 KiB/s as re-copied. With that link cut completely, the drain took 46 s.

**Cause.** A fill's progress was the bytes that its source had queued. Each new connection queued another chunk before
`kFillStallTimeout`, so the fill never failed. Rebuilds, moves, replays and clones use the same `FillFlow`. In the simulator,
a rebuild behind such a link was not reported steadily as `recovery_stuck`. A rollback goes through the log and reports no bytes.

**Fix.** A frame counts when the target acknowledges it. On real processes with four servers, the drain of 16 MiB is reported
as stuck after 5 s, takes another target after four stalls, and ends within 70 s. Three rules keep a working fill from counting
as stalled:

| Case | Rule |
| --- | --- |
| The connection closes after the target has stored a frame, and before the reply | The frame counts if the next `FillOpen` resumes beyond its first block |
| The connection is down at each report | A fill with progress is reported even while it is not open |
| Short fills without block data end between two reports. The planner cancelled the fills behind them, also before this fix | A recorded fill is progress of its flow |

**Attempts and wrong guesses.**

- The expected-failure test still failed with the fix. It dropped packets above 1,500 bytes on links with that MTU, so it dropped
  none, and the drain finished. It now drops those above 1,400 bytes, and also requires `fill_sent_bytes` to stay 0.
- A link that suddenly becomes slow seemed to need a reset of the window, because a large frame would never be answered in time.
  On real processes, a fill with a budget of 100 MiB/s was limited to 1 Mbit/s, 200 kbit/s and 12 kB/s in mid-copy. None logged
  `fill_stalled` in 90 s, so the window is unchanged.

**Left as it is.** The fleet's re-copy rate and `buddy_recopy_bytes_total` count sent bytes, which include repeated frames.

**Tests.** `test_fill_stalls_if_its_path_drops_large_packets`, `FillProgressTest` and
`PlannerTest.FillBehindFillsWithoutBlockDataIsNotStalled`.
