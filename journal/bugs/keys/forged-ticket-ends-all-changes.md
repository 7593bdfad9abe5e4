# A forged ticket made every later change expire

**Found by** the model that tested limited keys.

**How it showed.** An orchestrator's key sent one change with the ticket number 2^64 - 1. After 4,096 further changes, every
change of every key failed with "the request has expired", including `key revoke`, also after a restart.

**Cause.** The leader recorded the number, even for a refused change, and the record's eviction raised `expired_ticket_number`.

**Fix.** The leader refuses a number above the last one that it has issued, and records nothing. It sends the refusal after an
append, because a deposed leader could otherwise refuse its successor's ticket.

**Rejected.** Binding a ticket to its key with a signature. A lower number only weakens the protection of the sender's own
request, and the next leader would need a shared secret that outlasts a rotation. A log that already holds a forged number is
not repaired.

**Cost.** None. Two tests had invented their tickets, and now use an issued one.

**Test.** `test_changes_succeed_after_a_forged_ticket`, `KeyRightsTest.UnissuedTicketIsRefusedWithoutARecord`.
