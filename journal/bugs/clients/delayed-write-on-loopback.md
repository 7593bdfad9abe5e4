# An abandoned connection's delayed write reverted a newer one

## Symptom

The project's own record listed it for `multi_connection = "always"`. With dropped packets, an untagged process on
loopback showed it under the default policy too.

## Cause

The gateway assumed that a local process's close cannot be delayed, so it took the reconnect for an additional
connection.

## Fix

At a client's next handshake, the gateway asks the kernel for the state of the other end of each of its local TCP
connections, and drops those that have stopped sending.

No fix exists for `always` behind a proxy. An abandoned connection whose write the proxy holds gives the gateway the
same input as a second connection that writes later, which that policy must admit.

## Failed attempts and wrong guesses

None was built. A keepalive probe, as for remote peers, would delay each additional connection by up to 1 s.

## Test

`test_delayed_write_of_an_abandoned_connection_never_reverts_a_newer_one`.
`test_write_that_a_proxy_delays_never_reverts_a_newer_one` is an expected failure with `always`.
