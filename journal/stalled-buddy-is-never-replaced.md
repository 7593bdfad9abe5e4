# A buddy that stored no entry was never replaced

## Symptom

The model that tested the core stopped one server's `CLOCK_BOOTTIME`. After about 8 MiB, writes to the volumes whose buddy
it was got no reply for as long as the fault lasted.

## Cause

The buddy's timers did not fire, so it stored nothing and did not notice that. It still echoed pings. The primary judged it
only by its link and its reported condition.

## Fix

A primary reports its buddy as degraded once that has lacked an entry for 3 s without sending a message for any volume. Only
time counts in which the primary runs, the link answers in time, and the buddy reports a healthy disk. An overloaded buddy
keeps answering some volume, or its link or disk lags. A degraded buddy is replaced only by a healthy server.

Rejected without building: the age of one volume's oldest append. Pings overtake a saturated link's queue, and appends do not.

A buddy that blocks one volume while it answers others on the same link is still not replaced. No such fault is known.

## Test

`test_writes_continue_when_the_clock_of_the_buddy_stops`.
