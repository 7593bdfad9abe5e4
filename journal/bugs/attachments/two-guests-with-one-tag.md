# Two VMs with one tag overwrote each other

## Symptom

The project's own record listed it. A second QEMU resumed the first one's broken session and wrote, and the first then
did the same.

## Cause

A tag replaced the process as the identity, even where the gateway knew both processes.

## Fix

When another peer takes over a tag's session, its former process keeps a record with the same claim until it ends. The
new user's first write revokes that record durably, and the process is then refused.

No fix exists for two remote or proxied VMs: they send the same bytes as one VM through two restarts, which must continue.

## Failed attempts and wrong guesses

None was built. Making the tag and the process together the identity would turn each unrecognized relay into a new client.

## Test

`test_stale_guest_never_overwrites_another_with_its_tag`, whose case with a proxy is an expected failure.
