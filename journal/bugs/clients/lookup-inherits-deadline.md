# A lookup failed at the deadline of an earlier one

**Found by** the model that tested the clients. While no controller answered, a second open of a name timed out after 0.45 s of its 10 s.

**Cause.** The lookups of one name share a request, and shared its deadline too.

**Fix.** Each has its own deadline, and the request lasts until the last one. Sending it again at each deadline would discard every answer of a
slow leader.

**Cost.** None.

**Test.** `test_second_lookup_of_a_name_has_its_own_timeout`.
