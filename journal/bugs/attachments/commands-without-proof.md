# Attachment commands succeeded without a proof

**Found by** the models that tested the clients and played a cloud provider, and by a review of the documents.

| how it showed | cause | fix |
| --- | --- | --- |
| After `volume fence`, a client on that host wrote with a `--preempt` token that had last been opened elsewhere | The token names only its last gateway | It lists the gateways that it has used, and a fence bars that gateway from it |
| The same for a guest from 0.3.0 that had not reconnected | Its attachment had no gateway | [Its gateway claims it](upgrade-guessed-former-clients.md), and the fence fails until then |
| `volume fence` and `detach --gateway` succeeded for a misspelled name | No attachment counted as success | The name needs an attachment, an earlier fence that detached one, or the leader's record |
| `detach --if-successor` succeeded after the destination had written and been fenced | An ended name counted as success, whatever its role had been | The table remembers which ended as successors |
| `resize --reconnect` succeeded during a reload, and the connection kept its size | The old process confirmed the notice for a connection that it had passed on | The table records the size first, and the new process compares it before it serves |
| The same for a reader without an attachment that had been cut off since a failover | The new primary did not know it | Its announcement has the size that it has seen, and the primary answers with the notice. The command has succeeded by then, but that reader could not read meanwhile |
| `allow-handover --revoke` did not stop a converted tag, and printed that no destination could take the volume | Found while reading the other commands. Tokens were exempt, although a converted one has used a permit | Only `attach --migrate-from` is exempt, and the message says "with a permit" |

**Rejected.** Detaching a preemptible token that has ever used the fenced gateway would stop the VM that has just failed over. Barring the gateway from
every preemptible token would surprise volumes that never were there. Asking only the leader for the name would make a repeated fence fail after a
takeover, since a new leader has never heard of a dead gateway.

A program that attaches through the library uses no gateway, so a gateway's fence cannot concern it. The runbook said "the former VMs", and now says
"client of that gateway".

**Open.** `resize --reconnect` still fails for an idle guest whose gateway has restarted. The attachment names the former process, and only the gateway could
prove that no connection remains. A report of each broken connection would miss a crash, and the leader relays no request to a gateway without the volume's route.

**Cost.** A fence fails for a dead gateway that has nothing attached and that the leader does not know. Before cluster version 8 it fails while any
preemptible token is elsewhere, because a primary of 0.4.0 would ignore the bar. `--if-successor` fails for a successor that ended under 0.4.0, or
before four later ones. A `resize --reconnect` costs one log entry, and a reload one more round trip for each reader without an attachment.

**Tests.** These fail on 0.4.0: `test_misspelled_gateway_is_not_fenced`, `test_preemptible_token_does_not_return_to_a_fenced_gateway`,
`test_detach_if_successor_spares_a_destination_that_has_written` and `test_request_for_a_reconnect_reaches_connections_between_two_processes`.
`test_reader_that_a_new_primary_does_not_know_reconnects_when_it_returns` failed without its fix.
`GatewayAccessTest` has the variants. My first test of the reload held the transfer with throttled reads, but those move to the new process unexecuted.
