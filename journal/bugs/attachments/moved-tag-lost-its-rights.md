# A tag that moved to another gateway lost its volume, or ended a migration

**Found by** the model that tested the clients.

| symptom | cause | fix |
| --- | --- | --- |
| Another client took the volume while the moved guest only read | Its new session attached only at a write | The gateway sets `kMovedOwnerFlag` while that session is connected, and the primary counts it as a writer |
| A repeated permit outlived the handover of a moved source, and a second VM with its tag fenced it | Two checks knew only the attached holder | Both count the moved one too |

At first, a destination that kept the tag counted as a moved source too, so the next migration's permit only renewed its own
(`test_second_permit_survives_the_first_write_of_the_first_destination`). And a new primary did not await the moved guest before it admitted
its tag again (`test_second_guest_with_the_tag_cannot_write_after_a_failover`).

The same testing model then found two more ways to take the volume:

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A second VM with the tag fenced the moved guest through a gateway that the tag had used before | That gateway continued its session without asking the primary | A new peer of a tag's session requests a claim, and is refused as at any other gateway | `test_second_guest_with_the_tag_cannot_write_through_*` |
| Another client took the volume after a restart of the moved guest's gateway, or after a resize | Only an attached session became an idle holder | A moved one does too, and the primary gives it the idle holder's exemptions and wait | `test_moved_guest_is_an_idle_holder_*` |

Refusing every attach of the owner beside a moved session was not built: a migration's source must reconnect beside its destination. A claim
request at every remote reconnect was not built either, because it waits 2 s for the gateway's previous process. A remote or proxied peer
requests one only if the primary reports that a moved session, other than a standby, may be connected. A remote guest that returns to its
first gateway is therefore refused until the second has noticed its departure. A second remote VM at a migration's source gateway still
counts as the source's reconnect.

A holder's detach tells a restarted gateway that the client had closed by itself. A moved session has no detach, so the session file
stores that in another byte that was zero. A program that closed without `DISC` before the upgrade therefore counts as idle until it exits.
A VM that starts with a killed guest's tag now waits like any new client: 2 s after a gateway's crash, and up to 3 s after a failover.

**Undone.** A source that moves under a permit gets a standby's claim, so its write gives the destination `EPERM`. A fix guessed that the
owner's tag is the source if the holder is disconnected and another standby exists. The model that tested this change showed that any reader
made the guess wrong for a destination that keeps the tag. The permit then survived, and a third VM fenced the migrated guest
(`test_nbd_kept_tags.py`). That is worse, so `test_standby_survives_a_move_of_the_holder` is an expected failure again.

The first version covered only tags. That testing model's random model of the one-writer rule then showed the same loss three times in 125 runs,
for untagged processes that had moved or whose session file was deleted. The session now stores that it continues the last writer, in a
byte that was zero. The model also showed a moved tag that was refused just after a failover, probably because the new primary did not
know yet that the holder was idle. Such a request now waits (`AttachFenceTest.OwnerWaitsUntilANewPrimaryKnowsThatItsHolderIsIdle`).

**Cost.** A tool with the tag of a killed guest keeps other writers out until it disconnects, as it already did on the guest's own
gateway. While a tag has such a second session, a new primary delays other writers for 3 s.

**Not built.** Attaching at the open would let `qemu-img info` with a guest's tag fence that guest. Attaching under the old owner
number would displace the first gateway, which would not know that it has to attach again.

**Tests.** `test_moved_guest_keeps_*` fails on de6a1c4.
`test_destination_with_the_tag_of_a_disconnected_source_uses_up_the_permit` passes before and after.

## What has no fix

The two runs of each row give the gateways and the primary the same input, and need opposite results. No fix was built for them.

| expected failure | the same input | kept |
| --- | --- | --- |
| `test_tagged_guest_returns_to_its_first_gateway` | A VM is started again with its tag on the second gateway, and writes. The stale first VM then returns | The refusal, or it would overwrite newer data |
| `test_standby_survives_a_move_of_the_holder` | A destination keeps the tag of a disconnected source, and writes beside another standby | That write uses up the permit, or the other standby could fence the migrated guest |
| `test_repeated_migration_with_the_same_tag_*`, if remote | The revoked destination is alive, and reconnects under the next permit | Its revoked claim, or it could fence the source |
| `test_idle_guest_behind_a_proxy_*` | The guest dies during the gateway's restart, and its replacement writes | The takeover, which is documented for a disconnected holder. The idle guest is fenced, and overwrites nothing |
| `test_untagged_guest_keeps_*`, if anonymous | The guest has died, a remote tool reads, and the guest's replacement writes | The takeover, because a reader must not stop a VM from starting |
| `test_only_guest_writes_although_*` | The predecessor is alive and idle, and has sent no `DISC` | The documented refusal after 3 s. A longer wait fails with a longer delay |
