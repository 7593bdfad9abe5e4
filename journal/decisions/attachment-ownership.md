# Who may write a volume

The sections up to "Checking it" describe 0.2.0. [The first write decides](#the-first-write-decides) and
[A tag or a process](#a-tag-or-a-process) each replaced part of what precedes them. So did
[fenced-tag-at-second-gateway.md](../bugs/attachments/fenced-tag-at-second-gateway.md) and [proxy-counted-as-client.md](../bugs/attachments/proxy-counted-as-client.md).

## The problem

QEMU reconnects by export name and resends. With real `qemu-io`, the released gateway let the guest of
a deleted volume read 0x42 from its successor and overwrite it with 0xaa, let a write that waited in a
paused gateway replace a later acknowledged one, and let two processes write one export. The
replication layer fenced correctly each time, and the gateway then attached again for the same guest.

Two things were missing: an identity for the NBD client, and a number that says "nobody has attached
since" and that survives the gateway.

## The number

1. Remember the attach generation. Each resume changes it, so a crash between the attach and the
   gateway's record would lock the guest out for good.
2. Split the generation's 64 bits into fields. No format change, but the handover needed five fields,
   each with an overflow.
3. A separate owner number in the attachment (chosen). Only a fresh attach raises it, so the gateway
   writes its record once, before it answers the handshake.

## Where the gateway keeps it

| option | judgment |
| --- | --- |
| In the export name (`disk@17`) | Exact, but plain names must be safe too. |
| In the control log | Survives the host. Costs two appends per open, and an open export would stop accepting connections without a leader. Not built. |
| A file per listen address (chosen) | Beside a Unix socket it lasts exactly as long as the processes that can reconnect, and needs no setting. |

A file that is deleted while the gateway is stopped cannot be told from a first start, so that case is
unprotected. Comparing a process's start time with the file's does not help: a QEMU that hot-plugs a
disk looks the same as one that reconnects.

## Broken, or disconnected?

Counting only `NBD_CMD_DISC` locks out fio, which never sends it, and a crashed remote VM that returns
later. Counting every end of stream lets a client that gave up on a request start afresh and resend it.
The rule is an orderly close with no request outstanding and no reply unacknowledged (`SIOCOUTQ`), on a
connection that is not an unused reconnect. A proxy can imitate that, so `multi_connection = "never"`
counts only `DISC`.

## Wrong guesses

- "A process whose connections are all open cannot be reconnecting, so it may start afresh." The
  promise check got `EPERM`: one worker of a fenced process opened a connection in the loop iteration
  in which the others were being closed, and took the volume. Now that holds only if the volume was deleted.
- Owner numbers started at 1, as volume identifiers do. An independent check pointed a gateway at a
  second cluster with a volume of the same name, and the guest resumed there. The key cannot tell a
  re-created cluster from the old one, so each volume's numbers now start at a random value.
- SIGTERM still detached every volume, so an idle guest's disk could then be deleted without `--force`.
  It now leaves them attached, as a crash does.
- Finding a loopback client's process means searching `/proc`. In pid order an open took 72 to 175 ms
  among 1,500 processes, most of it blocking the event loop. Searching the previous result and the newest
  processes first gave 7 to 28 ms.
- Closing a remote address's older connection, as before, makes two guests there take turns for ever.
  A keepalive probe tells the cases apart. Between network namespaces, a second client was refused
  within 1 s, and replaced an unplugged host's after 3.0 s.

Not built: attaching again for an idle guest when the gateway starts. It would protect that guest
from a reader's attach, but also keep a hung one's volume from everyone else.

## Handover

A permit in the primary's memory is lost in a failover, so it is a log entry. Servers share no clock,
so each epoch restarts its timeout. A standby needs no state of its own: it gets the next owner
number, and every number from the holder's upward is valid. A first design let each permit revoke the
previous standby. That fences a migrated guest that has not written yet when it migrates again.

Taking over when the source detaches was rejected too: a restart of the source's gateway is a detach.
Making the first write carry the takeover would save one commit, but a delayed write of a dead gateway
could then take the volume. The separate commit makes that write take 3.4 ms instead of 0.7 ms, and 15 ms at worst
in 400 handovers (`benchmarks/handover.py`, load average 50 on 32 cores). With real guests under software
emulation, QEMU's downtime was 80 ms, and 193 and 422 ms with the primary's zone killed or paused.

## Resize

QEMU learns a size only in a handshake. Closing connections at every resize would be an I/O error for
clients that do not reconnect, and NBD does not say which those are. So it is a flag of the command.

## Checking it

The simulator's guest implements the client interface over NBD, so the workload and the history checker
apply unchanged. With the old behaviour seeded, 181 of 2,500 schedules fail, 101 of them with wrong data or
a second writer; with a restart that forgets its sessions, 57 do. Name reuse and a second process were
at first not detected in 1,200 schedules: the guest gave up at its first refusal, and the second
seeded bug was a safe takeover, not the old behaviour. The library, timed 30 times per size, takes 9 to 20 ms to create,
resize, delete or allow a handover, on 64 MiB and on 500 GB alike.

## The first write decides

In 0.2.0, opening an export attached the volume, and a reconnect was recognized by its process. Both were
wrong on real processes. `qemu-img info` fenced a reconnecting guest or used up its permit. A guest behind
`socat`, or outside the gateway's pid namespace, came back as a new client and overwrote newer data.

The rule is now that a client may write only if no other has written since it opened the export. The primary
checks it, for clients of one gateway and of several alike.

| option | judgment |
| --- | --- |
| Attach at the open, and let a writer displace a holder that has not written | Needs a new stored flag, and readers on two gateways displace each other. Not built |
| Compare owner numbers only | Misses a holder that resumes, writes and leaves between another client's open and its first write |
| Get the owner number at the first write | A crash between the attach and the session record locks the guest out |
| A claim with a random owner number and the log's end, recorded at the open (chosen) | No change to the store's format. A new primary scans the block versions if it cannot tell whether later entries were writes |

A permit cannot be used up by an open, because a reader and a migration's destination open alike. So the permit
itself takes a number, and the first write under it ends it.

### What cannot be known

Three wishes conflict for untagged clients at one address: a reconnect continues, a later tool starts afresh, and
a stale guest never writes. The handshakes are identical, so one must give.

| option | cost |
| --- | --- |
| Such clients only read | Remote `qemu-img` and fio stop working |
| Such a session never resumes | Every gateway restart fails every untagged remote guest |
| It resumes, and the address then needs tags (chosen) | Once it has written, the next untagged reconnect or start of that VM is refused |

An untagged writer that is remote or behind a proxy therefore outlasts one break only.

The kernel knows more than `SO_PEERCRED` says. `SCM_CREDENTIALS` names the process that sent the handshake, and
not the one that connected. A pidfd's inode identifies a process of another pid namespace. `PF_FORKNOEXEC` marks
a forking proxy's child.

### Wrong guesses

- fio's jobs are forked children that never send `DISC`, exactly like `socat`'s, so its third sequential job was
  refused. fio's parent opens the export itself to read its size, which a proxy's parent never does.
- A gateway that waited for a dead holder counted as refused, and asked the buddy to take over. Each new primary
  then waited for the holder again, for ever. That wait has its own reply status now.
- "A session with a live connection cannot be the one that is reconnecting." Behind a proxy, a second guest had
  continued the first one's session, and the first came back as a new client. One of 3,000 schedules found it.
- An open volume without a writer at first did not stop `rollback --force`. An existing test caught that.

### The review

Real `qemu-io` processes showed these defects in the first version of the rule.

| defect | cause |
| --- | --- |
| A guest that started after its host's crash got `EPERM`, if a snapshot and a failover preceded its first write | The new primary took every entry for a write. Detaching the dead holder at the open would have let a reader fence a paused one, so the primary scans the store instead |
| A volume was deleted without `--force` while its guest's tunnel was down | A close that did not end the session still ended the attachment |
| The same happened under an idle guest after its gateway had paused, and directly after a new epoch | The primary forgot a silent reader for good, and answered before readers had announced themselves |
| A reader behind a proxy kept a VM from starting | It might have been the last writer, and attached for it |
| A revoked standby took the volume under the next permit | Nothing told its claim from that of a renewed permit |
| A guest that had migrated under 0.2.0 and not written yet was fenced by the upgrade | Version 1 records it as a writer |

Trusting a reset as the end of a client let a stale guest return after its successor had left. Now every uncertain
write makes an address need tags. The price is that a single untagged remote guest is refused at its second reset.

One case has no solution: "write, break, write, break, write" from one address is a single guest through two restarts,
or two guests. The gateway at first assumed a single guest unless it had seen two connections at once, so that an
untagged remote guest outlasted every restart. That was a guess, and `StaleWriterOfAnAddressIsRefusedAfterTwoRestarts`
showed a stale writer overwriting newer data. The gateway now refuses, as behind a proxy. That fails a lone untagged
remote guest at its second restart, so the gateway logs a warning when it writes after the first.

A proxy that does not fork sends the same bytes from the same process as `nbdcopy`. Letting only the connections that
were open before the first write count as one client would still take a stale reconnect for the holder's. So the gateway
has a list of command names, which can only make it refuse more.

## A reply that the client never got

One of 56,000 schedules ended with a guest that reconnected to a deleted volume for ever. The gateway refused it
as a new client, because its session had ended, although it had closed with a write outstanding. The simulated stream
discarded an unsent reply before the gateway asked whether everything had been delivered.

That looked like a defect of the simulator alone, since the real stream keeps its queue. But the real one reports
a close from a timer, and discards whatever is sent in between. A gateway that read the primary's reply and the client's
close in one loop iteration therefore saw an idle connection too. With a paused gateway, the client's resent write
then reverted another client's later one, on both transports. A stream now reports an orderly shutdown only if
no byte was unsent or discarded.

## A close that the proxy had not delivered

A guest behind a proxy abandoned its connection before its first write, and another client wrote. The reconnect reached the
gateway before the close did, so it got a new claim, and wrote. Only fenced writers had counted while they appeared connected.
Making such a session a candidate would turn every writer beside a reader into an uncertain resume. So the new client keeps
its own session and owner number, and inherits the limits of the oldest claim from its proxy.

## A tag or a process

Real processes still reverted another client's write in three ways: a remote client that closed with a reply unread, the
same client from a second address, and a guest whose path through an unlisted threaded proxy broke. Each rested on a guess:
that an orderly close is a client's end, that a client keeps its address, and that a list names every proxy.

A client is now a tag or, without one, a process. Only `DISC` or that process's end ends its session, and only it resumes the
session. An anonymous connection gets its own owner number with the limits of the oldest anonymous claim. Whichever
session's client it is, it then writes only if nobody has written since that client opened the export.
That removed the list, the uncertain resume with its stored flag, and the detection of orderly closes in the streams.

| option | judgment |
| --- | --- |
| Anonymous clients only read | Equally safe, but remote `qemu-img convert` and forked workers stop working even without a fault |
| Keep the one uncertain resume | It only postponed the refusal to the second restart, and needed most of the special cases |
| Trust an idle close on a Unix socket | A proxy closes that way when its guest has lost the path |
| One connection per process | Keeps two live guests of a proxy apart, but fails `fio --thread --numjobs`, and leaves the other two rows below |
| Several connections per tag | A proxy can deliver an abandoned connection's write after the reconnect, so a tag would not be a complete remedy |

### Why no gateway can separate the untagged guests of a process

A gateway's decisions depend only on each connection's bytes, their times, and what the kernel says about its process. A proxy
can have any name, and copies bytes unchanged. So the two runs of each row give the gateway the same input. The last write must
succeed on the left, and therefore succeeds on the right.

| one program that keeps the NBD contract | guests behind a proxy |
| --- | --- |
| `nbdcopy` writes on two connections | A and B write at once |
| QEMU writes before, between and after two gateway restarts | A writes, then B, then the stale A |
| QEMU writes and is killed, another client writes, and a new QEMU writes | A writes and its proxy is killed, another client writes, and A writes through a new proxy |

Promise 3 can thus hold for untagged connections only if the process is the client. The list refused the right column for
15 command names, so their users now need tags or `multi_connection = "never"`, as those of every other proxy did. A forked
child is a fact that the kernel reports, and treating it as anonymous can only refuse more.

The simulator's guests now also use proxies that do not fork, and close with a reply unread. Of 1,000 schedules, 20 fail if a
close ends a session, 6 if a forked child is a new client, 3 if anonymous connections resume, and 2 if a tag keeps its older
connection.

Held seed 1500059388 was a correct refusal. The guest's host had lost power with a connection open, and with it the
checker's record of that connection.

### Counting permits

A revocation was recorded as a jump of 128 permits in the owner numbers, so 128 real permits looked like one, and an
earlier standby got `EPERM`. Any fixed jump has such a limit. The attachment now counts the permits since the last use or
revocation, in the unused upper half of the stored timeout.

### What its review found

| a stale write succeeded | rule |
| --- | --- |
| One forked child served several guests, as `ssh -L` and nginx do, and counted as one client | Each connection of a forked child is anonymous. With children that repeat, the simulator found two writers in 1 of 400 schedules |
| `qemu-img info` with an idle guest's tag ended that guest's broken session with `DISC` | A tag's resumed session ends only after a write |
| A reconnect got the gateway's last descriptor, so `/proc` was unreadable and the process looked new | Without four spare descriptors, the connection closes. Another thread can still take them after the check |
| A remote tag had two connections to a shared export, so a proxy could deliver an old write | One connection per tag, without exception |

No structural fact marks a proxy that does not fork. A QEMU with a monitor also has a listening and an accepted socket,
fio also has one thread, and `ssh -R` has neither a listener nor a socket per guest. Only the command name differs.

### Waiting for an absent writer

Each new primary gave a holder or a possible standby 3 s to connect, so a planned move during that wait stalled an attach
for 5.1 s in a schedule, and for 5.55 s in a scenario. Logging the absence would not help, because the first primary has not
yet established it. The waiting client is the only party that sees both epochs. It now adds up the time between its refusals,
except gaps above 1 s, and after 3 s sets a flag with which only a connected writer refuses it. Fencing never depended on the
wait. The scenario now takes under 4 s.

### A holder that returns only to detach

In a schedule, a guest ended while its gateway was isolated, and the next guest opened the volume elsewhere. The old gateway
reconnected 0.55 s before its detach reached the new primary. The next guest's first write fell into that interval, and got `EPERM`.

The primary cannot tell that gateway from one whose guest is alive and idle. Neither can the gateway, until `DISC` reaches it.

| option | judgment |
| --- | --- |
| A valid claim displaces a connected holder | Fences a running VM after a pause of its gateway |
| A holder counts only after a request for the volume | The same for an idle VM, until its gateway has the new route |
| The first write waits as it does for an absent writer (chosen) | A correct refusal comes up to 3 s later, unless the holder writes |

A detach that is later still causes `EPERM`. A wait for the claim that ended under 1 s before the write counts toward the 3 s.
The lineage checker excuses neither case.

That wait first counted as evidence of the holder's absence: a holder that was disconnected for 0.6 s at its end was fenced. A primary
now ignores the flag as such evidence for 3 s after it has made a write wait for a connected holder. A new primary does not know
that time, so a failover together with a disconnection [still fenced the holder early](../bugs/attachments/wait-counted-as-absence.md).

### A disconnect that rejects a reconnect

An end-to-end test failed once on a loaded machine. Probably the gateway was killed before it had stored its guest's role as
a writer. After another client's write, that guest's reconnect got a read-only export. **Wrong guess:** that any command shows
that a client has accepted a connection. QEMU rejects changed flags with `DISC`, which ended the session. It reconnected 46 ms
later as a new client, and overwrote the data. A guest that had never written reproduced this in 4 of 4 runs.

| option | result |
| --- | --- |
| `DISC` as a reconnect's first command keeps the session | Safe, but QEMU reconnected without a delay, and its write had not failed after 10 minutes |
| Refuse every reconnect with a void claim | Not built: it would end readers, which NBD cannot tell from writers |
| Keep the session, and refuse it after such a `DISC` (7dd08ea) | The write fails after QEMU's `reconnect-delay`. QEMU 7.2 keeps the rejected flag, and aborts on an assertion at its next write |
| A session keeps its read-only flag, and a void claim's writes get `EPERM` (chosen) | QEMU rejects nothing and keeps reading, as if its connection had not broken |

The simulated guest did not send this `DISC`, so no schedule found it. With it, 1 of 3,500 schedules finds the original bug.

A second block node of an untagged QEMU, which only read and was then deleted, also ended the broken session of the first.
The first then overwrote a later writer's data. dc82704 extended the rule for tags to every writable session: a resumed
connection ended it only after a write. A changed size and `NBD_OPT_ABORT` ended no session.

### A disconnect of one of several connections

A second block node that wrote still ended the session, and a real QEMU's first node then overwrote a later writer's data.
dc82704 also let `DISC` end any resumed read-only session, so an idle reader could reconnect to a new snapshot of the same name.

| option | judgment |
| --- | --- |
| Store the number of connections, and require as many `DISC`s | Not built: a node that is added after the break looks like a reconnect, and that order overwrote the data too |
| `DISC` never ends an untagged session that has been broken (chosen) | Needs no stored field. A process that has closed every connection gives the same input, so it needs a tag after another client's write |
| The same for tags | Not built: nothing would remove the record of a VM that outlasted a gateway restart, and a tag has one connection |

A tag's resumed session now ends only after an admitted write, so neither a reader nor a write that got `EPERM` ends it.
