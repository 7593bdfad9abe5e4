# A reader moved the primary away from the guest

**Found by** the model that tested earlier bug reports. The guest reached only the primary, and a snapshot's
reader only the buddy. The roles swapped several times per second, and a write that took 1.4 s on the guest's link
never finished.

**Cause.** The buddy reported every client's complaint alike, and each swap discards the requests in flight.

**Fix.** `HolderPriority` compares the sender with the attachment in the buddy's log. Another client's complaint does not
replace the holder's, and does not count for 2 s after this member has lost the primary's role. The original script's
slowest write now takes 3.0 s, with 42 epochs in 40 s.

**Rejected.** Ignoring readers while the holder objects would stall them within the conditions of the stall bound. 2 s is
what that bound leaves before a failover.

**Test.** `test_snapshot_reader_does_not_move_the_primary_away_from_the_guest`.
