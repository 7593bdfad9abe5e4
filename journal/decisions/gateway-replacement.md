# Replacing a gateway without closing a connection

## Problem

A restart of a gateway closed its connections. The kernel's NBD client and a QEMU that Debian's libvirt has started
cannot reconnect, so an upgrade of a host meant migrating its guests first. For an unidentified client of a bare name,
even a successful reconnect is a resume, after which its write locks the name.

## Options

Only the last one was built. The others were rejected by reasoning, and have no numbers.

| option | why not |
| --- | --- |
| `exec` in the same process | The simplest for a supervisor. But every guest waits for the new executable to start and connect, and one that cannot join has already ended the old one |
| Stop everything at once, and send the unanswered requests again | Nothing has to drain, and the processes never serve together. But a repeated write may take effect twice around a shared writer's, and the payloads of stalled volumes, up to `total_buffer`, pass ahead of healthy ones |
| Stop everything at once, after all requests have finished | One unavailable volume stalls every guest of the host |
| A small process that keeps the sockets and relays them | A copy and a wake-up on every request, and that process can never be upgraded |
| Move one connection group at a time, when the new process asks for it | Chosen |

## Decisions

- **The unit is the group, not the connection.** A process's connections share one generation, so renewing it for one would
  fence the others.
- **The new process asks.** It first resolves the volume and inspects its table, while the old one still serves. What is left
  of the stall is the client's own outstanding requests, and one entry in the volume's log.
- **A group waits only for the cluster, never for its client.** Half-received requests and unsent replies travel as bytes. A first
  plan waited for the replies to leave, so a stopped QEMU would have kept the old process, and its volume's new opens, for ever.
- **One process has the markers at a time.** The old one announces its groups before it closes the file, and the new one counts
  their markers as in use while it loads them. Otherwise it would report the exit of `nbd-client`, whose socket the kernel still uses.
  It also gets each marker's `may_client_return`, which the file lacks, because a crash implies it.
- **New opens of a volume wait until all its groups have arrived.** The alternative was placeholder groups in the new
  process, which every rule that compares connections would have had to know.
- **Handshakes move at an option boundary,** as they do between loops. One that waits for its volume cannot, because its change may
  still take effect, and a repetition would count as a resume. It gets 5 s and then an error reply.
- **No way back after the listeners have moved.** Resuming the old process would need the reverse of every step, for a window of
  milliseconds. So all checks come first, and afterwards the old process stops if the new one does.
- **The renewal names the attachment, the generation and the native client.** A false vouch can reuse a generation. A repetition
  must succeed, because the first attempt may have timed out and still taken effect. I first recognized it by the name and the
  sender alone. But after `attach --replace` under the same name, one process has the connections of both attachments, and the
  detached one would have shared the current generation if its renewal came second. The model has no repetition, and the test had no
  second connection. The attachment now records the generation that was renewed.
  The model sets `was_resumed` if a connection of the generation has broken. The code passes `is_broken` on instead, which equally
  prevents the release.
- **Listeners are inherited in the event loop,** by address. So the metrics endpoint and the replacement's own socket need no code.

## Where the time goes

All runs had the whole cluster on three cores of a machine with a load average of 70 to 105. At normal priority, the idle period
alone had waits of 25 to 51 ms, and a rack's stop 38 to 86 ms, so the later runs used `chrt -r 1`. A first set of six gave a rack's stop 22
to 42 ms on tmpfs and 22 to 63 ms on the disk. I found no timer in the logs of such a stop, and changed nothing there.

| suspect | experiment | result |
| --- | --- | --- |
| etcd's restart stalls the data path | Its start at normal and at real-time priority, alternately | 5 to 19 ms, and 16 to 71 ms. It only takes the cores |
| 500 clients pause at once, and await each other's renewals | Each loop starts one adoption per 5 ms | The longest logged pause fell from 96, 103 and 115 ms to 36, 39 and 19 ms. The longest wait fell only from 100, 108 and 177 ms to 91, 90 and 131 ms. In one run, waits outside a replacement reached 62 ms. The rest is unexplained |
| The gateway's step of 34 to 61 ms includes the servers' return | A step of its own, after the cluster is healthy | A wrong guess: 39 to 43 ms |
| The new process's descriptor table doubles | One log showed all its loops silent for 30 ms. A `dup2` that doubles the table of a process with two threads took 24 ms | Daemons now grow it before their first thread. Two alternating runs of five replacements gave 53 and 42 ms before, and 33 and 49 ms after, which is within the noise. The table in docs/upgrades.md precedes this change |
