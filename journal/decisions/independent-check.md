# The independent check

The bench, the drill and the simulator were written with knowledge of the implementation, so they
may share its misunderstandings. `tests/promises/` was written from the documents alone.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Linearizability algorithm | Compare the zones of uniquely valued writes, in O(n log n); or search the orders of the pending requests | The search. Zeroing makes values repeat, which the first cannot handle exactly, and three workers per volume keep the search small. |
| Native clients | A second recorder in C++; or ctypes over a small binding | The binding: one workload and one record format. |
| Comparing the copies | Parse the stores; destroy the primaries; or kill them | Kill them, one zone at a time. A destroyed server also holds buddies, which a fill would overwrite from their primaries before they were read. |
| Exemptions from the stall bound | Exempt a whole stall; or subtract the exempt interval | Subtract. One rule then checks both the bound and the resumption within 5 s. |

## Wrong guesses

- The first checker let a failed write take effect until the *end* of the next successful request,
  so the write could follow that request. Three doctored records passed when they should not have.
  The deadline is now that request's start.
- The first `errors` rule blamed the gateway for 26 closed connections after its restart. The workers
  had been idle during the 0.1 s outage, and noticed at their next request. A session's end is now
  matched against the time since the worker's previous request.
- Flipped bits cannot simply be followed by other faults. A scrub pass takes 10 minutes, and until
  then the loss of the other copy is a double failure. The fault therefore ends with a drain, which
  also shows that damage is not copied.

## Findings

No product bug, in about 870,000 requests over seven runs: two complete ones, three that split the
faults between them, and two of 40 rounds of overlapping faults each. Budget use peaked at 94%. The
longest stall was 3.18 s, after SIGKILL of every process, because a new gateway waits about 3 s
before it takes over its predecessor's attachments.

## Closing the gaps to the promises

| question | options | choice |
| --- | --- | --- |
| Exact budget windows | Counter samples every 20 ms; tcpdump; or a packet ring | The ring. A sound bound from samples adds two sampling gaps to the window, and the product's margin is under 1%. tcpdump does not start in a user namespace. |
| Headers | Subtract them; or count them | Count them, as recovery.md promises. With segmentation offload a 64 KiB packet has one header, so the links set `gso_max_segs 1`. |
| A window that spans a budget change | The integral of the budget; or each rate over the packets that no higher rate covers | The second. The integral forbids the permitted burst just after a raise from 0. |
| Reads at a cut-off primary | The usual workers; or one that only reads a range that the others avoid | The second. The usual workers block in a write within milliseconds, long before the lease ends. |

The exact windows found two violations of the budget, which payload counters had shown as 94%:

| condition | peak | cause |
| --- | --- | --- |
| Server clocks 4% fast | 103.4% and 103.7%, in 2 of 2 runs | The pacer counts in its own seconds, and the allocator had no margin for that. |
| True clocks, flows below 160 KiB/s, fills in both directions | 100.1-100.4%, in 3 of 6 runs | A one-block frame of 4,208 bytes takes 4,472 on the link (6.3% more; 4.6% allowed), and 188 on the reverse link (4.2%; 2.5% allowed). |

With the margin for the clock alone, both conditions together still reached 100.02%. Since each frame
also pays for its packets in both directions, ten runs of both faults have peaked at 90.8-98.3%.

Each new check was shown to fail on real processes, with one temporary change each:

| change | fault | verdict that failed |
| --- | --- | --- |
| Reads ignore the lease | `partition_clients_of_one_volume` | `linearizability` |
| The attach generation is ignored | the same | `one writer` |
| The library times out 0.4 s late | the same | `errors` |
| Clock drift of 50%, unchanged product | `partition_primary_with_slow_clock` | `linearizability` |
| No allowance for headers | `lower_budget_during_drain` | `budget`, at 105% |
| A lowered budget applies after 3.3 s | the same | `budget` |
| A server answers nothing in its first 7 s | `overlap_random_faults` | `stall bound`, at 5.19 s |

A wrong guess: the clock fault first used an empty volume. Its temporary buddy was complete at once,
so the restarted member never rejoined. The volume is now written first.

## Review of the relaxed error rule

The rule that dates a closed connection from the worker's previous request was reviewed apart from its
author. It admits only a session that ended inside an exempt fault and was noticed later. Timeouts are
still dated from their own start, and no read or write is exempted, so it is as strict as before for
everything that the product controls.

## Review of the replaced budget and error verdicts

The verdicts of `fc4e56c` were compared with those of `af76618` apart from their author, on 30,000
random pairs of records. `errors` was weaker in two ways, both now fixed and tested:

- Any other client's attach excused fencing, even an unforced one outside every fault (216 pairs).
  Fencing again also needs an exempt fault or a competing recorder.
- The allowance for scheduling delay had no limit (1,191 pairs). The limit of 6 s is back.

Now no pair passes `errors` or `stall bound` that failed before, and a stored run of 306,734 requests
still passes `errors`. `budget` is as strict for the promise, and fails if the capture drops a packet.
It newly accepts two full bursts 10.01 s apart, which keep the promise; the old windows exceeded 10 s.

## A timeout that started late

At a load average of 120, `errors` failed for one of 866,626 requests: the library reported its timeout of 5 s after 5.109 s.
Twelve repetitions of `vouch_while_zone_stays_down` reproduced it once, at 5.113 s.

The first guess was a missed tick at the deadline. Samples of the library thread's `schedstat` showed no delay there,
but 129 ms in the run queue at the request's *start*. The deadline counted from when that thread took the request.

| option | judgment |
| --- | --- |
| Let the verdict allow for a delay at the start | Rejected: a slow callback of the application causes the same delay |
| Pass a start time to every method of `AttachedVolume` | Rejected: only the library has a queue between threads |
| The client asks its owner for the current request's delay | Chosen. At most half of the timeout is deducted, so that a request is still attempted after a pause |

With paused servers and a callback that blocks for 1 s, a write failed after 5.905 s before, and after 4.904 s now.
A lookup's timeout still starts on the library's thread.

## Idle holders and both leaders

Continuous load kept every path of every client busy, so no fault reached the probes of idle holders. SIGSTOP of a recorder
would also stop the library, which must stay live. SIGUSR2 therefore suspends only the workers, behind a gateway of their own.
The six new faults passed in both of their runs.

| temporary change | `compete_with_idle_holders` |
| --- | --- |
| A holder is absent after 3 s of silence, without waiting for the probe | Fails |
| The primary does not report a contested volume | Passes. Probably the competitors on the holder's host notice the cut path first |

## Cells, vhost-user, attachments, keys and two releases

An audit for 0.4.0 found that the check knew none of these, and that it could miss a broken detach: `one writer` fails only once
another client has written, and a plain NBD client's reconnect began a new session. `run.py --combined` and the verdict `access` close that.

| question | options | choice |
| --- | --- | --- |
| A vhost-user client | The tests' scripted front end; a Linux guest under TCG; or QEMU's device with a driver in Python | QEMU's device, through the qtest protocol beside a halted processor. It has QEMU's own reconnect and inflight region, starts in 0.2 s, and waits for interrupts. A guest takes minutes, and the script would share its author's idea of QEMU |
| Combinations | A fault for each pair of features; or a second kind of cluster for all faults | The second. The 44 earlier faults run unchanged on two cells and both releases, beside a key rotation |
| When the next background fault begins | Once the cluster is healthy; or once `ok-to-stop` accepts its targets | The second. It tests that command too, and gave 108 node faults in 13 faults, where the first gave 22 in 7 |
| A write whose reply follows the detach | Accept it anywhere in its interval; or end it at the detach | End it there, and read the volume while the gateway is still paused |

Each new check failed on real processes, with one planted bug each:

| planted bug | fault | verdict that failed |
| --- | --- | --- |
| Servers keep the connections of a revoked key | `revoke_keys_during_failures` | `access` |
| Every gateway's key has self-attach | `open_volumes_of_other_gateways` | `access` |
| The primary ignores the attach generation | `fence_hosts` | `access`. `one writer` passed, which confirms the audit |
| A restarted gateway repeats no vhost-user request | `crash_gateway_of_vhost_user_guests` | `stall bound`, `errors` |
| The root grants a name twice | `create_each_name_in_every_cell` | `recovery` |
| A group's hold admits writes | `snapshot_groups_across_cells` | `linearizability` |

The last one passed at first, because the cells took their snapshots within one write's latency. The fault now slows one leader.

The first run of `fence_hosts` found that a fenced vhost-user guest waited for up to a minute instead of getting an error, if its gateway's key had no
self-attach. A stall of 4.58 s after a revocation and a gateway's restart was QEMU's backoff, so that refusal now ends before QEMU's attempt at 3 s.

An open of 4.38 s in `share_volumes` led to the second find. A key without self-attach gets a name resolved only once the volume's primary has reported its
attachments to the current leader. With ten first opens in each of four rounds, that took 3.4 to 4.7 s after a pause of the leader's host, and 2.5 to 7.4 s after a pause of its
zone, because servers hold those reports back during a mass failover. `abandon_migrations` later failed `stall bound` with an open of 7.5 s: the primary was paused before its first
report, and its successor reported only at its next scan. The verdict does not exempt such opens.

A harsher variant of seven faults, which is not kept, killed one member while the other member and a controller were killed, paused or cut off, 111 times and without
`ok-to-stop`. Its 929,429 requests passed every verdict.

The whole run on 22416cad found a third bug, which the earlier rounds with a replaced gateway had missed: the detach must fall between the old process's last request and the new one's
renewal. The new process then closes the vhost-user connection and removes the socket, so QEMU waits for ever. `volume fence` does not tell the gateway, and so reproduces it every time.
