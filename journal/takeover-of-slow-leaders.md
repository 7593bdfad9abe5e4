# Takeovers from descheduled and overloaded leaders

Both bugs are open. `stall-conditions.md` records them as costs. These are simulated results of a prototype, which is not
in the product.

**A wrong test.** `FailoverFinishesWhileEachNewLeaderIsDescheduled` paused the leader again within 50 us of each resumption,
so it failed even when the takeovers had ended. It now pauses each term's leader once, and still shows the bug.

| change to `TakeoverPolicy` | result |
| --- | --- |
| Count the takeovers while the leader is needed. Reset the count at an ordinary record, or when it is not needed. From a count of 2, use the idle timeout of 1.5 s | The corrected test passes, and so does `FailureOfPrimaryAndLeaderFitsAfterRepeatedTakeovers`. It does not cover longer pauses |
| The same, reset only after 5 s of steady appends | The second test fails |
| End the back-off at 0.7 s plus 8 times the longest measured processor time, at most 15 s | `OverloadedControllerTakesOverWithinTheStallBound` and `TakeoversEndWhenEveryNewLeaderIsOverloadedAtFirst` pass. Two cases of `TakeoverPolicyTest` fail, which assert the longer back-off after 301 ms |

No random schedules were run with the prototype.
