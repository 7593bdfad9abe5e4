# A buddy that stored no entry was never replaced

## Symptom

The model that tested the core stopped one server's `CLOCK_BOOTTIME`. After about 8 MiB, writes to the volumes whose buddy
it was got no reply for as long as the fault lasted.

## Cause

The buddy's timers did not fire, so it stored nothing and did not notice that. It still echoed pings. The primary judged it
only by its link and its reported condition.

## Fix

A primary reports its buddy as degraded once that has lacked an entry for 3 s without storing or sending a block of any volume. Only
time counts in which the primary runs, the link answers in time, and the buddy reports a healthy disk. An overloaded buddy
keeps answering some volume, or its link or disk lags. A degraded buddy is replaced only by a healthy server.

Rejected without building: the age of one volume's oldest append. Pings overtake a saturated link's queue, and appends do not.

The first fix counted any message as progress, in the belief that no fault blocks one volume alone. That was wrong. The buddy with the
stopped clock refuses only blocks, and still acknowledges entries without data. With a tagged client that opened another volume of
the pair every 0.3 s, writes had no reply after 15 s. The `Leave` of one replaced volume also restarted the timeout of the next, which
waited 6.2 s. Now a message counts only if it carries a block, answers a prepare, or acknowledges a change of blocks.

A buddy that blocks one volume while it stores the blocks of others is still not replaced. Its store refuses blocks for all volumes alike,
and its disk scheduler is fair, so no such fault is known.

## Test

`test_writes_continue_when_the_clock_of_the_buddy_stops` and `test_buddy_is_replaced_although_it_answers_for_another_volume`.
