# A rollback succeeded beside a reader that had missed a failover

**Found by** the model that tested the clients. A gateway was cut off from the controllers while the primary failed. A rollback
without `--force` then succeeded, and the gateway's idle read-only client read the changed content.

**Cause.** The log does not record readers. They announce themselves in each epoch, but an idle one learned of an epoch only from
the control leader.

**Fix.** While the leader is silent, an idle reader or standby sends `kInspect` every 0.5 s. The primary's refusal, or the buddy's
answer to the complaint about a silent primary, names the new epoch.

**Cost.** Two small requests per second for each such volume during an outage of the control plane.

That left a gateway that does not reach the new primary at all. See [unrecorded-reader.md](unrecorded-reader.md).

**Test.** The `controller` cases of `test_reader_of_a_cut_off_gateway_prevents_a_rollback_after_a_failover`.
