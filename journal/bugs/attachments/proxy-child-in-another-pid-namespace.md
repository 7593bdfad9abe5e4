# A proxy's child in another pid namespace counted as a new client

## Symptom

The model that tested the clients ran the gateway in its own pid namespace. A stale QEMU overwrote newer data through a
forking proxy.

## Cause

The gateway sees only such a process's pidfd, and took each for a client.

## Fix

Such a process resumes its own session, but is otherwise anonymous. It cannot be told from a QEMU, so a killed untagged
QEMU starts again only once unless `multi_connection` is `direct`.

## Test

`test_stale_guest_behind_forking_proxy_of_another_pid_namespace_never_overwrites`,
`ExportOpenerTest.EveryProcessIsAClientOfAGatewayWithoutProxies`.
