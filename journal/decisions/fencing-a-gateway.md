# Fencing everything at a dead host

## Problem

After a host has died, an orchestrator listed the gateway's volumes and detached each. That list comes from the primaries' reports. It lags behind an attach, is empty for
seconds after a takeover, and is outdated while a primary cannot reach the leader. A missed volume keeps a writer on a host that may only be paused.

## Options

None but the last was built.

| option | why not |
| --- | --- |
| Trust the list once every primary has reported in this term | A later report may be lost or on its way, and nothing shows that |
| Record each attach in the control log first | A token's open through another gateway, and every bare name, would need the control plane |
| Revoke the gateway's key | It spreads without an acknowledgement, leaves the attachments in the way of new ones, and needs a key per host |
| Ask every volume's primary from the command | 150,000 lookups and requests for each host |
| **The leader asks every disk once, and the command asks the primaries of the volumes that remain** | Chosen |

## Design

A *survey* begins after the request has arrived. Each disk answers with the volumes of which it is the primary, their epochs, and those with an attachment at a queried
gateway, in the committed table or in the tail. The leader accepts an answer for a volume only from the primary of its current epoch, whose log has every acknowledged attach.
An append then proves that it was still the leader. It returns the attached volumes and all that have no accepted answer.

The command inspects each of those at its primary, and detaches if need be. So a failover or a primary without a leader costs only that request. The lists are bounded, and a
cell counts as fenced only after one round with a complete list and every answer.

One survey serves all waiting requests, the next begins 200 ms later at the earliest, and none begins during a mass failover. So the hosts of a lost zone cost the leader a few surveys, and not one each.

An unavailable volume prevents a success, whoever uses it. Its last report may say that it is not attached there, but an attach may have followed. The result therefore tells the
volumes that were attached from those that may be.
