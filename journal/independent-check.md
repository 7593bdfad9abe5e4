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

## Review of the relaxed error rule

The rule that dates a closed connection from the worker's previous request was reviewed apart from its
author. It admits only a session that ended inside an exempt fault and was noticed later. Timeouts are
still dated from their own start, and no read or write is exempted, so it is as strict as before for
everything that the product controls.
