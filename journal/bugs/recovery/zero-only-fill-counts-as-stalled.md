# A fill of only zeroed ranges counted as stalled

**Found by** the model that tested snapshots and clones. The replay of 120,000 trims at 100 KiB/s was cancelled
again and again.

**Cause.** The controller takes a growing `sent_bytes` as progress, and that counted only block data.

**Fix.** It counts the payload's bytes. The replay above ends after 49 s without a cancellation.

**Attempts and wrong guesses.** One early rerun, beside other reproductions, was still degraded after 130 s. The
pacing of small frames was suspected, but a run by itself sent a steady 90 KiB/s.

**Test.** `tests/test_fill_progress.py::test_replay_of_only_zeroed_ranges_reports_progress`.
