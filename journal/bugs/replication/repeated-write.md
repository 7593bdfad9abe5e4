# A primary could not recognize a repeated write

**Found by** the two models that recorded clients' requests under faults, and that tested the clients. The journal had accepted
it for a vhost-user gateway's crash, and had not noticed that every failover does the same.

**How it showed.** Shared writer A's write is committed, and its reply is lost. B reads it, overwrites it, and then reads A's value
again. Any failover did it, and so did a gateway's crash and `volume resize --reconnect` over vhost-user. The independent check gave
its shared writers disjoint sectors, and the simulator had no overlapping ones.

**Cause.** A log entry had no identity, so `Primary::try_append` appended each attempt that arrived. That is harmless only while
nothing can come between two attempts.

**Fix.** An identity per write, and a record of it in the log: docs/protocol.md, "Repeated writes". `models/repeated_write.pml` has the rule.

**Designs that were rejected, on paper:**

- *Block versions instead of records* ("skip the repetition if the block has changed since sequence S"). The client's S is old. A
  change after S may be its own first attempt, or another writer's write that finished before this one began. Telling them apart
  takes a round trip before each write.
- *A floor per client, below which records are dropped.* One write that waits for space holds the floor while millions pass, so the
  records need a cap, and a cap needs the answer "unknown". Slots bound them exactly.
- *A record for every write.* A busy volume would keep up to 18 KiB in every prepare and manifest. One writer's attempts have nothing between
  them, unless its own later write overlaps, and then a record of the later write is enough.
- *Numbers alone, without a stream.* An inflight region of 0.4.0 numbers each queue from 0, so a record of one queue could have hidden a
  write of another.
- *Treating a matching NBD write as the repetition.* If it is a new write of the same data, that loses an acknowledged write. Only an error
  is right in both histories (docs/promises.md).

The first version failed every matching NBD write after a reconnect. `test_shared_writers_all_write_until_their_detach` showed that this hits plain
use: nodes take turns to write the same pattern, and a gateway restarts. The gateway now tells the primary which replies its client has
taken from the socket. A log entry for that would have cost a device write after each burst, so the primary keeps it in memory, and a failover
errs towards `EIO`.

The first model failed although the code was right: it let the client accept the reply to an abandoned attempt, after which
the slot was reused while a later attempt was still in the network. The client matches replies by request identifier.

**Cost.** Every request has 56 more bytes. An ordinary write of a volume's only writer has no record, and no further round trip or device
write. A shared writer's has 72 bytes on the link, 120 in the batch's header, and a scan of the volume's records on each member. Over NBD it
also has a checksum of its data. The records need cluster version 8 and store format 6, because 0.4.0 would take their operations for damage. A
shared NBD writer can get one `EIO` after a broken connection, also for a new write that equals one of its last 256, if the connection was busy when it broke, or the volume has failed over since. Speed was not measured.

**Tests.** `RepeatedWriteTest`, `WriteHistoryTest`, `tests/test_repeated_writes.py`, whose three cases fail on 0.4.0, and `share_volumes` of the
independent check, whose writers now overlap.
