# A server acted on requests before it had checked their key

**Found by** the model that tested limited keys.

**How it showed.** A read-only key read the writer's client identifier from an inspection, and sent a request under it. The
request was refused, but counted as the writer's evidence against a truncation. Such a connection also counted as that client's
presence, path and confirmation of a reconnect.

**Cause.** Only a serving primary checked the key. Any key could connect under any identifier, and inspections revealed them.

**Fix.** `Replica::handle_request` checks the key first, in every role. A key that opens no volume gets identifiers that derive
from its name, and a result shows a client's identifier only to keys that may use that attachment.

**Rejected.** Binding an identifier to the first key that uses it at a server, which lets one gateway lock another out of the
servers that it has not yet connected to. Deriving gateways' identifiers from their keys would invalidate the stored ones.

**Cost.** A primary scans the attachments a second time for each request of a gateway without self-attach.

**Test.** `VolumeRightsTest`, which lists every operation and change with every role, and
`test_other_keys_cannot_supersede_the_changes_of_a_gateway`.
