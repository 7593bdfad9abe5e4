# A key for each process, revocation and rotation

## Problem

Two shared keys covered a cluster. Every server held the cluster key, and every hypervisor the client key, which read and
overwrote any volume. Neither could be revoked, and changing them stopped all volumes. The handshake also demanded one exact
protocol version. Both needed a new handshake, so it changed once, with what rotation needs already in it.

## How a listener knows a key

| option | for | against |
| --- | --- | --- |
| A table of random secrets in the control log | Revocation is a deletion | Secrets in backups and on an unencrypted network. Every server knows every secret. `buddy init` has no cluster to write to |
| Certificates with Ed25519 | A stolen server yields only its own key | A version 1 `client.key` can verify a listener only by a shared secret, so both schemes would stay. Not built or measured |
| One derivation from the cluster key | No table, one file | Every server holds the cluster key, so revoking a server means nothing |
| **Two verifiers, for controllers and for servers** | A stolen server is only itself to the controllers, so it cannot administer, and its revocation holds there | It can still pose as any key to other servers until a rotation |

Serials are random. A counter in the control log would repeat after a restore, and the same principal has the same secret, so a
new key would equal a revoked one. A revocation therefore names the key and its one valid successor, not a serial. That also covers
the keys of `buddy init`, whose serials the log has never seen.

## How revocations travel

The first design gave the list a version, and let the highest win. It fails after a restore: the first new revocation outranks
the servers' longer list and erases it. So the list merges by name, with an epoch per record, and nothing is ever removed. A
server that gets a list without one of its records returns its own, and the leader logs the difference. This needs no rule in
the restore itself. Controllers sign the list, because otherwise a stolen server could revoke the operators or revive itself.

A retired cluster key is listed by its identifier. A minimum generation was simpler, but a backup restored under new
credentials would then have locked everyone out.

A server that is cut off from the controllers keeps serving, so its peers pass the list on. Servers cannot check the
signature, so a peer's list is not forwarded, counts only without a leader, and expires under one. Clearing it when a session
began was wrong: the simulator showed a list that arrived just before the first tick of a session that was already dead. It now
expires after 60 s with a leader.

Stores do not keep the list. A restarted server accepts no connection before it has registered, so it needs none. The cost is
that a restore with every server restarted loses the later revocations, which `control restore` says.

Closing the channel of a server whose heartbeat names another server's disk was wrong too. That is how a swapped store looks, and
the registrar's warning for it disappeared. Such heartbeats are now only ignored.

## Rotation

| option | against |
| --- | --- |
| The leader sends each process its new secrets | The holder of the old cluster key can ask for them, or read them on the network |
| The same, sealed to a public key that each host has registered | Daemons must write their key files, and offline programs get nothing. It needs an enrollment |
| **Files hold both cluster keys for a while, and the operator copies them** | A step outside Buddy, the same as at the installation |

Closing the old key's connections would break every link of the fleet in one instant, which looks like a mass failure. Frames have
no session key, so the handshake is simply repeated on the open channel. The same mechanism proves to the leader that a host has its
new file, which is stronger than a report: two concurrent rotations have different random identifiers, and never match.

A process reads its key file for each handshake. That needs no signal, watcher or timer, and works in the library too.

Measured on one machine with a load average of 70, 4 servers and 1,000 requests/s for 6 s, alternately:

| | longest write, three runs | errors, wrong reads, lost writes |
| --- | --- | --- |
| No rotation | 19, 20, 37 ms | 0 |
| A rotation, which took 0.6 s | 22, 28, 20 ms | 0 |

## Rights per volume

The primary checks each request against the volume's own attachments, so no controller and no cache can grant too much. The leader
filters lookups and listings by the gateways that the primaries report. A report can trail the `attach` that caused it, so a
denial waits 0.5 s, and a volume without a report in this term waits for one. Routes by numeric identifier are not filtered:
standbys answer them without any reports, and a failover must not wait for one.

### Why routes by identifier stay unfiltered

A gateway's key can therefore count the volumes, and learn the size, limits, epoch and two servers of each. These fixes were
considered from the code. None was built.

| option | against |
| --- | --- |
| The leader withholds a route until a report shows the attachment | A new leader has no reports. Primaries send them about 3 s after their session starts, and not during a mass failover. After the loss of the leader's zone, every guest that needs a new route would wait for that |
| It withholds a route only if a report shows no attachment | It would pass `RouteServiceTest.GatewayKeyGetsNoRoute*` and protect nothing, because the key can ask a standby. Standbys must answer, or a client that reaches no leader stalls |
| The control log records each volume's gateways | Standbys and new leaders could then filter. But each attach and detach becomes a log entry, and a late or restored record withholds a route from a rightful guest. A detached gateway would need a new denial, or it waits for a route instead of the primary's refusal |
| A lookup by name returns a ticket, a MAC of the key's name and the identifier, which each subscription presents | The best one: no state, and no cost in a failover. It needs a secret that outlasts rotations and restores, and a new field in the requests, the route cache and the gateway's replacement |

None of them hides a volume's servers by itself, because a server that is not the primary answers any key with the volume's
epoch. A full fix changes the failover path and two formats, to hide no name and no data, so this remains a known issue.
