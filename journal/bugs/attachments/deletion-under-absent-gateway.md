# A volume was deleted under a guest whose gateway was stopped

## Symptom

The model that tested the clients deleted a volume without `--force` after `resize --reconnect`, although its guest had
written. The project's own record listed the same for a guest that has not written yet.

## Cause

Only the holder was recorded durably. A broken connection detaches it, and the primary keeps readers in memory.

## Fix

[The volume records each session](fenced-tag-at-second-gateway.md), and one that may still write prevents a reservation
without force. If the gateway never returns, that lasts until another client writes.

## Test

`test_guest_counts_as_attached_while_its_gateway_is_stopped`,
`AttachFenceTest.RecordedClientPreventsAReservationWithoutItsGateway`.
