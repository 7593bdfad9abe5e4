# In a partition, a volume left its writer

**Found by** the model that checked the clients' record, in two forms. The writer waited for the whole partition in both.

| form | cause |
| --- | --- |
| A reader on the buddy's side took 11 of 12 volumes | The buddy reported the reader's complaint before its own link had timed out. The leader rated the primary as blocked, and made it wait for the buddy, whose delay for the silent holder ended after 1 s |
| An idle shared writer lost 4 of 12 volumes | The members probed only an exclusive writer. Both waited 5 s, and the first report won. A guest that had not written yet had the same fault |

Both have one cause: only the order of the reports said which member the writer reached.

**Fix.** The members probe every connected writer, or the candidates if there is none, and each report carries the result
(`PartnerRequest.writer_path`). Across a silent link, the leader ignores the buddy's complaint if only the primary is reached. A member
that the writers miss waits for a partner that they reach and that can form a usable pair, and up to 1.5 s for that partner's first report.

**Cost.** If the writer is dead or reaches neither member, and both members are alive, another client's failover takes 1.75 s instead of
1.25 s. If a guest that has never written is dead, a reader's failover waits 1 s for it, as for a dead writer. 0.4.0 ignores the new
field, so the fix needs no new cluster version. A lost zone needs no probe, as before.

**Tests.** `WriterPathTest.ReaderAcrossAPartitionDoesNotTakeTheVolume`, `WriterPathTest.IdleGuestKeepsItsVolumeInAPartition` and
`tests/test_writer_paths.py`.
