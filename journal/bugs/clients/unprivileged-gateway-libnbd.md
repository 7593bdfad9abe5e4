# The packaged gateway locked out libnbd programs

## Symptom

The model that tested the clients ran `nbdsh` three times against a gateway with its own user. The third run was
refused.

## Cause

The [fix for proxies](../attachments/proxy-counted-as-client.md) made a process anonymous if the gateway cannot inspect it, and such a
session never ends without `DISC`.

## Fix

`nbdsh` is known by its command line. Any other program of another user stays anonymous by default, because the gateway
sees the same of it as of a proxy. It needs `DISC`, a tag or `multi_connection = "direct"`.

With `hidepid`, the gateway cannot read a command line either, so the same holds for QEMU
(`test_guest_continues_after_two_gateway_restarts`).

## Test

`test_session_of_a_libnbd_program_ends_with_its_process`, whose case `unprivileged` is an expected failure.
