# A tag's former process writes after a new session of that tag has written

**Found by** the model that examined the refusals of migration sources, by reading the code.

**Symptom.** A second process took over an idle guest's tag, and was killed before it wrote. A third opened the export under a permit, wrote
and was killed. The first guest then reconnected, and overwrote that data.

**Cause.** `reconcile_tag_session` gives the third process a new claim, and `become_writer` revokes only the former users of its own claim.
`match_session` ignores a former user that is not revoked, so that process takes over the new session.

**Open.** No fix was built. A first write could revoke all of its tag's former users with another peer.

**Test.** `test_new_session_of_a_tag_fences_the_earlier_sessions_first_process`, an expected failure.
