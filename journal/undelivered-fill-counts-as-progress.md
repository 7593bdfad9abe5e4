# A drain kept a target behind a link that dropped large packets

**Found by** the model that tested the control plane. A drain of 16 MiB had not finished after 240 s, although another target was
reachable. Status counted about 1 KiB/s as re-copied. With that link cut completely, the drain took 46 s.

**Cause.** A fill's progress is the bytes that its source has queued. Each new connection queues another chunk before
`kFillStallTimeout`, so the fill never fails.

**Fix.** None yet.

**Test.** `test_fill_stalls_if_its_path_drops_large_packets`.
