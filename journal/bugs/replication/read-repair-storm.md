# Reads of a corrupt region flooded the buddy with repair requests

**Found by** the model that tested the core.

**Symptom.** Eight guests read 128 MiB, much of it zeroed on one disk. Reads stalled for 34 s, and writes of undamaged volumes for 13 s.
One buddy, with the only intact copies, sent 3,838 MiB and grew to 1,637 MiB.

**Cause.** Each damaged read made `BlockRepairer::poll` send every outstanding request again. Once the source's queue exceeded the
timeout of 1 s, each reply arrived for a finished request and was discarded, and the client's retry started over.

**Fix.** `BlockRequestQueue` sends a request once per link session, with 128 in flight per source. A repair does not time out while
its source keeps replying to earlier ones. A repaired block also finishes the other repairs of its version. Without that, the retries of
reads that wait for over 3 s would lengthen the queue that they wait in. In the same case, the longest read took 0.76 s, or 1.01 s at
1 Gbit/s, and that buddy sent 65 MiB and used 17 MiB.

**Cost.** A link repairs at most 512 KiB per round trip.

**Test.** `test_reads_of_a_corrupt_region_request_each_block_about_once`. Without the fix, 64 MiB took 3.7 GB.
