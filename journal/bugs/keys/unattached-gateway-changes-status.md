# A gateway without attachments learned volumes' names, and falsified their status

**Found by** the model that tested limited keys.

**How it showed.** The key subscribed to a volume's identifier. It then got each `list_guests` request with the name, its
invented guests were shown, and its stall reports made a healthy volume `unavailable`.

**Cause.** A subscription, which any key can make, counted as the right to the volume. It also set the volume's preferred zone.

**Fix.** `VolumeGateways::may_use_volume` decides for relayed requests, stalls, contests and zones. Where a new leader does not
know the attachments yet, whatever protects data or placement is accepted, and whatever only informs is not. `check_sockets`
follows a detach, so it also reaches the gateways that were detached in this term. `may_send_to_controller` is the one table of
frame types and roles, and is checked before a payload is parsed.

**Cost.** For a few seconds after a takeover, `volume show` reports a confined gateway's guests as unknown, and a detach may
leave the ended socket until the gateway's own check, a minute later.

**Test.** `test_unattached_gateway_neither_learns_nor_changes_a_volumes_status`, and `KeyRightsTest`.

## Still open: routes by identifier

Any key still gets a volume's size and servers by its identifier. Two designs were worked through, and neither was built.

- Withholding the route once the leader knows that the gateway is unattached does not close the leak, because standbys and new
  leaders must answer without that knowledge. It also breaks fencing: a detached gateway that has missed a failover needs the
  route to get its `kFenced`, and its guest would hang instead.
- A proof that a name lookup returns, and that any controller verifies without state, would work. Its secret must outlast a key
  rotation and a restore from any backup, the route cache must store it, and clients that opened their volumes before the
  upgrade need one before it can be required. Whenever it is missing, a guest would miss a failover.
