# Guests and snapshots in the independent check

## Problem

The independent check passed `939eee5`, in which a reconnecting QEMU reverted other clients' writes and reached
the next volume of its name. Its NBD client never resent, and it counted each new connection as a new attach and
all of a gateway's clients as one. So the defects were legal histories.

## Options for a real client

| option | result |
| --- | --- |
| Resend in the recorder's own NBD client | Rejected: it would test our idea of QEMU |
| Drive `qemu-io` | Rejected: data comes back as a hex dump, and requests do not overlap in time |
| `qemu-storage-daemon` between the recorder and the gateway | Chosen. The existing workers connect to it, and one process is one guest and one session |

Overlapping writes of one guest wait for each other. QEMU resends in any order, so two of them could each take
effect twice, which no server can prevent and no file system provokes.

## Verdicts

- A failed write used to be optional until the next success on its sector. That would excuse a fenced guest's
  write. It must now take effect before another client's first write ends.
- A standby's session begins with its first write.
- A snapshot needs no checker of its own for crash consistency. It is one read of every sector, which starts no
  earlier than the newest write that it contains. The per-sector search then requires a prefix of the writes.
- A clone and a rollback are one write of the snapshot's content, by another client. So a guest that continues
  after a rollback is a second writer.

## Results on `939eee5`

The check at `de6110f`, before it took snapshots, with `BUDDY_EXECUTABLE` set to that build:

| fault | verdict |
| --- | --- |
| `recreate_volumes_of_guests` | `linearizability`: 980 violations. The old guests read and wrote the new volumes |
| `replace_guests_of_paused_gateway` | `one writer`: 3, one per transport |
| `start_second_guests` | `one writer`: 9 |

## What trying variations found

| finding | outcome |
| --- | --- |
| A gateway that was moved to another cluster let a guest resume on that cluster's volume of the same name: identifiers and owner numbers both began at 1 | Owner numbers start at a random value |
| After SIGTERM of a gateway, an idle guest's volume counted as detached, and was deleted without `--force` | The gateway leaves it attached |
| The restart proof accepted an old image of a detached volume's buddy after a rollback whose snapshot had since been deleted. Neither ends the epoch, and no client witnesses them. The rollback was reverted, and the intact partner discarded | The proof must also fail if the lineage has changed within the epoch. With that condition the reproduction waits for the partner, and reads the right data |
| Seed 926: under jitter, the client's window stayed at one block per round trip, and a long read timed out | The window has a floor, see [overload.md](overload.md) |
| Without any foreground request, fills stayed at about 25 KiB/s for 20 s on a disk that other work used | Idle servers copy at full speed |
| A clone's copy waits at a damaged parent block whose intact copy is absent | Documented; no data is wrong |

The last full run failed once in the check itself. An interrupted drain of both members had left a volume in one zone,
which placement permits, and the final reads killed that zone. They now kill such a zone's servers one by one.

These held: an upgrade from `939eee5` after a stop and after a crash, with a degraded volume and a connected QEMU,
read from both copies; five ways of removing or replacing an open store; both members and all servers starting
without their disks; 1,581 random snapshot, clone, rollback, resize and kill operations against a model; a rollback
through a crash of every process; host names with only an IPv6 address; and etcd's `NOSPACE`.
