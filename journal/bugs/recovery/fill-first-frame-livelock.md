# A fill rebuilt its first frame without end

**Found by** the model that checked the record of requests. A volume with 64 snapshots, whose first block was zeroed
before each, was never rebuilt.

**Cause.** The flow discarded a frame above twice the chunk size, but the source bounded only the block data, not
the snapshot list and the headers of zeroed extents. It built the same frame again, and without a reply the window
never grew.

**Fix.** The source counts the headers when it splits a scan. The flow discards a frame only if the limit has fallen
since it was read, so a discard always leads to a different attempt.

**Test.** `tests/test_fill_progress.py::test_volume_whose_first_block_is_zeroed_in_64_snapshots_is_rebuilt`.
