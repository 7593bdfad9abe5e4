# A connected client's long zeroing blocked every open

**Found by** the model that tested the clients. With `--bandwidth 1M`, one `WRITE_ZEROES` of 1 GiB with `NO_HOLE` made a reader's
open through the same gateway time out. A 32 MiB write at 256 KiB/s did the same.

**Cause.** The 250 ms window bounded a connection's number of requests, but not the duration of one, and did not count stored
zeros. A claim waits for every submitted modification, and throttled I/O is sent in order.

**Fix.** On a volume with a bandwidth limit, the gateway submits such a command in parts of 250 ms, one at a time. Its rest
stays in the connection's queue, so overlapping requests keep their order. The window counts stored zeros, and also applies to
commands that have accumulated in that queue.

**Cost.** The connection's later writes wait for the last part. Each part counts toward an IOPS limit.

**Rejected on paper.** Letting the claim overtake would move the wait to the reader's first read, and would not help a
handover's attach.

**Reads.** The first fix did not split a read, which delayed the volume's other connections by up to 32 MiB at the limit. Reads now run
in parts too, and the gateway replies after the last one, so a paused reader blocks no writer. A read's whole rest counts toward its
connection's window. Counting only the part would let a deep queue of reads arrive, and a guest's overlapping write wait for all of them.

**Tests.** `test_reader_opens_and_reads_during_a_long_modification` and `NbdTransmissionTest.*Part*`.
