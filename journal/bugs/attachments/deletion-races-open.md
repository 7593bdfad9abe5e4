# An unforced deletion removed a volume that a client had written

## Symptom

The model that tested the reports opened and wrote volumes while `volume delete` ran. Some commands succeeded under a
client with an acknowledged write. A model that read the code also noted that a delayed deletion was not checked
again.

## Cause

The command asked the primary for clients, and then asked the leader to delete. The first step fenced nothing, and the
second named nothing that had been checked.

## Fix

The check now commits a reservation in the volume's log, which keeps every client out. The request names the volume's
identifier and the reservation's number. The leader decides each number once, and the primary ends a reservation only
after a view shows that decision. If the command dies in between, clients wait 10 s, and for the control plane.

## Rejected attempts

A generation in the request is not enough, because the leader does not know the current one. A reservation that the
primary ends on its own timer would need a bound on the request's delay. The first version repeated a refused request
for 3 s with a new reservation, which could discard a write from those 3 s. A repetition now also needs the same
attach generation.

## Test

`test_delayed_deletion_spares_a_volume_that_a_client_has_written` in `tests/test_delayed_changes.py`, which fails on
the previous release, and `ReservationTest` in the simulator.
