# Another writer took an idle guest's volume after a gateway restart

## Symptom

The project's own record listed it. A second VM started without force, and fenced the running one.

## Cause

QEMU reconnects only at its next request, and the gateway attached only then.

## Fix

A restarted gateway attaches for the last writer if the volume still has a holder and the client's process certainly
runs, and detaches when that process ends. A program that never reconnects now keeps its volume until it exits, as it
would have without the restart.

The gateway cannot tell an idle guest from a killed one if it is remote or behind a proxy. Holding that volume would
make every such restart of a VM need an operator.

## Failed attempts and wrong guesses

A tag's session outlives its process, so the first version kept the volume of a killed guest with a tag for ever.
It also made `volume rollback --force` fail, so the primary now exempts an idle holder from that check.
Several tests had used the bug to fence their guest, and now write while the gateway is stopped.

The first fix covered only a restart. The model that tested the gateway showed the same loss after
`volume resize --reconnect`. The gateway now also stays attached whenever it closes the last connection of such a holder
itself, as it also does after `io_timeout` or a protocol error.

That model also found that the gateway held the volume against its own guest, which had moved to a second gateway of the host.
The gateway now tells the primary that it has no connected writer, and the primary then admits the owner's tag or process.
The existing idle flag would not do, because any reader at the first gateway clears it.

## Test

`test_idle_guest_keeps_its_volume_after_a_gateway_restart`, `test_idle_guest_keeps_its_volume_after_a_resize` and
`test_idle_holder_continues_through_a_second_gateway`.
