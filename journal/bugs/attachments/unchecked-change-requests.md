# A change of attachments could abort servers, or block a gateway

**Found by** the model that followed the design review's leads, with a client of its own.

**An oversized table.** An open with an unknown protobuf field of 16 KiB in its process aborted one primary after another. A slightly smaller one was
stored, and the next `volume attach` aborted both members. The field was copied into the table, whose size only an assertion checked.

A request and a stored table now lose their unknown fields when they are parsed, and a change that would exceed the limit is refused. The table that
a deletion passes on to the name's next volume comes from a client too. It was only checked for validity, so it could have had the maximal size, the
highest version, or a name that the primary would generate later. `is_inherited_table` now accepts only what a primary can produce.

**A forged connection number.** A read-only key sent an inspection with a gateway's client identifier and the highest connection number. The primary then
took each change of that gateway for an abandoned one. The number is now recorded per key and client, and not at all for a read-only key, which could
otherwise displace the other records.

**Cost.** None.

**Tests.** Both tests of `tests/test_attachment_requests.py` fail on 0.4.0. Also `StoredTableLosesItsUnknownFields` and
`InheritedTableFromAClientMustLeaveRoomForEveryChange`.
