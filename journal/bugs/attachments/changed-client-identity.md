# A gateway in another pid namespace took a stale guest for a new one

## Symptom

The project's own record listed it. After its gateway had restarted in its own pid namespace, a fenced QEMU overwrote
newer data.

## Cause

A client's identity depends on who looks: one QEMU is a pid, a pidfd inode, an address or a proxy. The gateway took
different identities for different clients, and a pid that it could not find for an ended process.

## Fix

Each session stores what the kernel said, and for which boot and namespaces (`PeerOrigin`), in the file and in the
volume. Two untagged clients differ only if those facts prove it: by the boot, the pidfd inode, the pid within one
namespace, or the start time. A process that started after a session began is not its client, so a killed QEMU starts
again. A process has ended only if its own namespace says so, or the host has rebooted.

Costs: a volume's record grew from 48 to 88 bytes. A local anonymous client is refused while a fenced process still
runs, and a process that is older than a fenced local anonymous session needs a tag. A session of an earlier release has
no origin until its client reconnects.

## Failed attempts and wrong guesses

None was built. The pidfd inode alone needs Linux 6.9, and covers neither TCP nor proxies. Letting every anonymous
session restrict every process would let remote fio prevent a hot-plug, so remote peers count only across network
namespaces.

## Test

`test_stale_guest_never_overwrites_after_its_gateway_has_changed_its_pid_namespace`,
`test_stale_guest_never_overwrites_after_a_proxy_has_replaced_its_gateway`.
