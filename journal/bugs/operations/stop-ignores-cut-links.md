# ok-to-stop said yes beside a cut link

**Found by** the model that tested the operator's tools. One link was cut while every volume served: from the gateway to the buddy, from the
buddy to the only spare, or between two etcd members. `ok-to-stop` accepted the primary or the third member, and the stop ended the service.

**Cause.** The check knew only the leader's own links.

**Fix.** A check without other obstacles asks the affected members to probe their peers and the clients of their attachments. The remaining member
must reach a candidate, and every client that the stopping one reaches. If it has no link to a candidate, it connects to 16. The command already
repeated its request until the evidence was newer than its start, so an unanswered probe is simply evidence of unknown age, and the command of 0.4.0
waits too. For control processes, the leader reads each etcd member's active peers from its metrics, and each controller reports the members
that it misses.

**Not built.** Gateways could report their dead links. But an idle link is pinged only every 18 s, a gateway may not reach the leader, and one of
0.4.0 would report nothing. Waiting out etcd's own detection would add 5 s to each member's restart, and the answer reserves nothing anyway.

**Cost.** A yes needs one more request, or 1.5 s if a peer or a client is silent. Nothing is sent while nobody asks. An attachment whose client
has ended without `DISC` can cause a needless refusal, if its gateway has a link to only one member and another client has the volume open.

**Limits.** Servers of 0.4.0 cannot probe, and readers without an attachment are not probed. A cut between etcd members is seen after 5 s.

**Tests.** `tests/test_stop_beside_cut_links.py` and `PlannedStopTest.RemainingMemberMustReachACandidate`.
