# A serving volume counted as unavailable when only the leader lost a member

**Found by** the model that listed the known bugs.

**Cause.** A disk is `disconnected`, not `down`, once a peer reports a link to it over 0.5 s after the leader lost it. Reports are 1 s
apart, so for up to 1.5 s the leader asserted an outage that it could not know, and the verdict was critical.

**Fix.** The volume is `unknown` until every reachable disk has reported, or for 3 s at most. A closed connection, or a member's
report of a stall, still makes it unavailable at once. Trusting the peers' earlier reports was rejected: the volumes of a frozen server
would then count as serving.

**Limit.** A volume whose two members fall silent together is unavailable at once, as
`StaleCopyTest.UnavailableVolumeDoesNotAffectOthers` requires. That is wrong for 1.5 s if only the leader has lost both.

**Test.** `test_volume_is_never_unavailable_when_only_the_leader_loses_a_member`.
