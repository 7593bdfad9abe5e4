# The gateway under attachments

[attachments.md](attachments.md) explains why the primary now decides who may write. This entry has the decisions that were left to the gateway.
Its exports, their file and process identification went from 3,196 lines to about 2,000.

## Proving an exit

The released gateway polled every broken session twice a second. A VM that is killed and started behind another gateway needs the report within the
0.1 s for which that gateway waits. Polling every 50 ms would be fast enough, but after a restart all idle guests are disconnected, and at an estimated 20 µs
each, 1,000 of them would take 40% of a core. So each disconnected process has a pidfd in the ring, and costs nothing until it exits
(`DisconnectedClientsCauseNoRequests`).

During a handshake, the gateway reports only the processes of its own attachments. A second gateway on the host can prove the same exit, but does
not know whether a connection has outlived the process, as that of `nbd-client` does.

At first a token's process had no marker, because `absent_processes` lets the next peer in. The library cannot inspect processes, so it was
refused a token whose QEMU had been killed. That process now has a marker under a name that no export has. No handshake waits for it.

## Where markers are stored

| Option | Problem |
| --- | --- |
| Beside each socket, as sessions were | `/run` does not outlast a reboot, and only a marker proves an exit in an earlier boot |
| In `state_directory`, by listen address | Moving a socket or a local cluster's directory silently loses them |
| By the gateway's effective name | A changed host name silently loses them |
| By the configured `name`, or `default` (chosen) | Two unnamed gateways in one directory collide. The second fails to start, and says why |

A marker belongs to the whole export name, because a client reconnects with the same text. So a killed reader of `disk+ro` does not block `disk`.

## When `unlock` voids a marker

`unlock` cannot reach the files of other hosts, so it raises a count in the volume. A marker stores the count that it was last checked against.

- An `unlock` between the inspection and the open would look later than the client. The gateway compares the open's count, and syncs again.
- An `unlock` says nothing about a process that was not fenced then. If a rollback followed, the higher count would have admitted that
  process to the older data, so a process's marker also needs an unchanged rollback count.
- Open connections keep counting after an `unlock`. Otherwise their `DISC` would delete the marker of a later client. The model found this.
- A snapshot's marker looks at the volume only when it would refuse. Opening the volume for every snapshot would attract its primary to the reader's zone.

## Older connections

The first version waited only for connections whose peer had closed. A client that has sent `DISC` and awaits its last replies then made the next
one read-only, which a test with 1 s of outstanding reads showed. Both now delay a new connection by up to 3 s.

After `DISC`, the gateway closes once the release is committed, so that a script's next command finds the volume free. Without a bound, `nbdcopy` hung
on an unavailable volume, because libnbd waits for the close. The gateway now closes after 3 s, and continues to repeat the release.

Submitted requests need no wait: the client orders them within a generation, and the primary rejects them after a new one. Waiting would block
a reconnect behind a write that awaits disk space.

A connection that answers no probe for 3 s is replaced. Leaving that to TCP's keepalive would take about 10 s, during which a guest whose address has changed
would get a read-only export.

## The route cache

Using the cached route first would save a round trip. But a route of a deleted volume, or of an earlier cluster with a higher epoch, would then
hide the controller's answer. The cache is used only after 0.5 s without an answer. A process with a marker uses it too, because the
released gateway let it reconnect without a controller. An unidentified peer may be new, so it needs the controller.

## The upgrade

Session files are converted before any loop starts, so that the loops know only markers. Repeating the conversion adds duplicates, which
the loader merges. A session file has no cluster identifier, so a converted marker matches any cluster. The released gateway marked a session as abandoned when
its name came to mean another volume, so those markers refuse their clients.
