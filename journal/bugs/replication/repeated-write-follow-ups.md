# The first fix of repeated writes had two gaps and three regressions

**Found by** the model that tested that fix, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An only writer's vhost-user write took effect again after an overlapping one on another queue | Each queue had its own order and stream, and the queues restart in turn | One order and stream per region. While any request awaits or is in its repetition, every write gets a record | `test_only_writer_with_two_queues_repeats_no_write` |
| Shared writers of disjoint ranges got one write per round trip, and timed out on links of 50 ms | The barrier's buckets are equal modulo 128 MiB, and holds made each collision a queue. A hold also expired while its write waited for earlier ones | The last 1,024 requests and all holds have exact ranges. The buckets judge only older writes, once | `ReadBarrierTest.WriterOfAnotherRangeCostsNoRoundTrip` |
| A process with two connections repeated a write unrecognized | Its new connection keeps the generation | The identity counts the generation's broken connections | `test_process_with_two_connections_reverts_no_write` |
| A new write got `EIO` after a failover and a gateway's restart | Only the primary's memory knew of delivered replies | An idle client's notice is an attach entry that drops the records | `test_write_that_equals_an_answered_one_succeeds_after_a_failover` |
| A write of new data shared the `EIO` of an ambiguous one | The client merged them | Writes with different digests are not merged | `test_write_of_new_data_is_not_ambiguous` |

**Cost.** A shared NBD writer adds one log entry 100 ms after each burst of writes, and its writes to a hot block are no longer merged. A volume with several
clients keeps up to 24 KiB of ranges in its primary.

The lesson: keeping the deliveries out of the log saved a device write that no request waits for, and made ordinary maintenance fail a guest's write.
