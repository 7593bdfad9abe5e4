# etcd launchers on busy hosts never reached each other

## Symptom

In the design review, launchers on emulated single-core guests reported each other as unreachable for three minutes.
That setup was not run again. A launcher that answers after 0.7 s shows the same.

## Cause

A probe had 500 ms, including its TLS handshake, and each attempt started again.

## Fix

A peer's timeout doubles with each expiry, up to 4 s. The other requests' timeouts follow the slowest answered
probe.

## Test

`MemberPeersTest.ReachesALauncherOnABusyHost`.
