# A rollback changed the data under a reader that the primary did not know

**Found by** the model that tested the clients. A gateway was cut off from the servers during a failover. A rollback without
`--force` succeeded, and the gateway's read-only client then read the snapshot's content. The model that fixed it reproduced three
more cases, none of which needs a failover:

- The reader's gateway is down, and another client comes and goes.
- The reader had a writable export, because the volume had no holder at its open, and another client's write has voided its claim.
- A gateway restart or `resize --reconnect` closes an idle reader's connection, and QEMU reconnects after the rollback.

**Cause.** The log recorded only the sessions with a claim, and counted only those that could still write. Readers were known only in
the primary's memory, and only while they had a connection.

**Fix.** The volume records every session before its handshake ends. One that has not written counts while it is open. Its broken session
has the state `kDisconnected`, which prevents only a rollback: after a deletion its reconnect is refused, so it gets no wrong data.
A read-only record restricts no later client and evicts no other record, so readers still cannot keep a VM from starting. A flag
remembers an evicted reader. A rollback or `forget-clients` clears all of that.

**What failed.** The first version passed every test, but let readers cause failovers. The primary refused each change of the
attachment while another was uncommitted, so a gateway could lose every attempt, and then asked for a handover. These requests now wait in
a queue. Twelve readers opened and closed a volume through three gateways for 12 s beside a writer, on one loaded machine:

| version | opens | slowest open | epoch changes |
| --- | --- | --- | --- |
| No records | 4,740, 8,689, 9,456 | 0.17 s | 0 |
| Records, with refusals | 2,933, 3,807 | 1.55 s | 9, 8 |
| Records, with the queue | 5,008, 8,680, 7,803 | 0.20 s | 0 |

**Not built.** The gateway could instead refuse a reader after a rollback. The command would then still ignore a client, and one
broken anonymous reader would refuse all later anonymous clients.

**Cost.** A commit for a reader's open and one for its end. A remote reader without `DISC` makes the next rollback need `--force`. A reader
whose gateway never returns does that to a deletion too. The protocol version is 6.

**Limits.** The clients of a shared export are one client, so they all count as having written once one has. A reader that stays connected
through a forced rollback or `forget-clients` is not recorded again.

**Tests.** The `server` cases of `test_reader_of_a_cut_off_gateway_prevents_a_rollback_after_a_failover`,
`tests/test_nbd_reader_records.py`, `ClientTableTest.*Reader*` and `UnforcedGatewayTest.ConcurrentRecordsOfReadersCauseNoRefusal`.
