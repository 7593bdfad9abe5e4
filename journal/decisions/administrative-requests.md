# Repeated and delayed administrative requests

## Problem

Seeds 12076149 and 20240413 re-created a deleted volume: the caller repeated an unanswered create in a
new session, and only a volume that still existed remembered its request. Reading the code showed
three more faults of the kind, of which the second destroys data:

1. The log remembered 4,096 request identifiers, and an older repeat acted again.
2. A delete that timed out could wait in a socket, and hit a later volume of the same name. Its
   identifier was new to the log, so no de-duplication could stop it.
3. A refused removal could arrive a second time, when it was no longer refused.

## Options

| option | verdict |
| --- | --- |
| Record the identifiers of creates too | Fixes only the observed seeds. |
| The command looks up the volume's identifier first | Fixes fault 2 for volumes, but not for servers' modes or settings. |
| A deadline in each request | Needs a common clock, and still allows every fault within the deadline. |
| A numbered ticket from the leader before each change | Chosen. It costs one round trip. |

The ticket's number orders all changes, so the log can tell that a request is older than the records
that it has dropped, or than a change of the same subject. Its `last_volume_id` excludes later volumes.
Refusals are logged, at one append each.

The leader sends the ticket as an error reply to a change without one. So no caller needs a list of
the changing commands, and an older command fails instead of reporting success.

The ticket first needed no append. In seed 962004397 (`--hold-faults`), a deposed leader that did not know it yet
issued a ticket from before a volume's creation, and its successor refused a snapshot of that volume. The stale number
can cause "a later request has changed" in the same way. A caller cannot just fetch a new ticket, since it cannot tell
this refusal from a right one. The leader now answers after an append, so each change costs two appends.

## Cost

Two changes of one subject that overlap in time and arrive in the reverse order of their tickets fail
the earlier one, with a message that says so. All settings are one subject.

The simulator now reuses deleted names, and checks that each creation and deletion belongs to an
unanswered request.
