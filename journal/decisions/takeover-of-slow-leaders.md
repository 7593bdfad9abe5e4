# Takeovers from descheduled and overloaded leaders

**Found by** the model that limited the takeover back-off, which recorded both bugs as costs in [stall-conditions.md](stall-conditions.md).
All results are simulated.

**Symptoms.** If every new leader was descheduled for 1 s, the standbys deposed each before its first record, and no failover finished.
And one append with 301 ms of processor time let a controller's back-off grow to 15 s.

**Fixes** in `TakeoverPolicy`:

- After two takeovers without another record, while the leader is needed and reads take under 150 ms, the timeout is at least 1.2 s.
  The failover then takes 2.1 s.
- The back-off ends at 0.7 s plus 8 times the longest processor time, at most 15 s.

| failed attempt | result |
| --- | --- |
| Reset the count only after 5 s of steady appends | `FailureOfPrimaryAndLeaderFitsAfterRepeatedTakeovers` fails |
| A timeout of 1.5 s, on any log | It passed all existing tests. A new one fails the fourth leader in a row with every latency near its limit, and exceeded the bound in 2 of 12 seeds |
| 1.2 s, on any log | It still exceeded the bound. With the limit on the reads, the longest of 300 seeds is 4.8 s |

**A wrong test.** `FailoverFinishesWhileEachNewLeaderIsDescheduled` paused the leader again within 50 us of each resumption,
so it failed even when the takeovers had ended. It now pauses each term's leader once.

**Left.** Leaders that are each descheduled for over 1.2 s, or for over 0.7 s on a slow log, still depose each other. Each pause is a new fault
for the stall bound. Above 0.54 s of processor time for one append, the back-off can still exceed 5 s, so an overloaded controller stays outside the bound.

**Tests.** `DescheduledLeaderTest`, `StallGoalTest.OverloadedControllerTakesOverWithinTheStallBound`,
`StallBoundTest.FailoverFitsAfterTheFailureOfSeveralNewLeaders` and `TakeoverPolicyTest`. Two cases of the last asserted the long back-off after
301 ms of processor time, and now use 2 s.

## Pauses above 1.2 s

A testing model paused each new leader for 2.5 s, and a write waited 19 s, until the pauses ended. It depends on the phase: the leaders depose each other
once three successive takeovers span more than the timeout. Three changes:

- A record that is applied within 50 ms of a takeover no longer resets the count. It was in flight when the leader paused.
- The leader must have been unneeded for 350 ms to reset it. A controller that resumes has no current heartbeats, and reset it at once.
- After four takeovers without a record, the timeout is 3.6 s. It cannot grow earlier, because
  `FailoverFitsAfterTheFailureOfSeveralNewLeaders` needs 4.8 of its 5 s after the third.

**Failed attempt.** Tripling up to 15 s would outgrow longer pauses, but fails `OverloadedControllerTakesOverWithinTheStallBound`.

**Cost.** If four new leaders in a row fail before their first record, a slow failover can exceed the stall bound. Leaders that each pause
for over 3.6 s can still depose each other.
