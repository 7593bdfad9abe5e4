# Three rules misjudge a server that reaches no controller

**Found by** the model that tested the operator's tools during partial partitions. Such a server is `disconnected`: it serves, but the leader hears no
heartbeat. The tests are in `tests/test_disconnected_members.py`, and each failed on 22e8773c.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a vouch, an old disk replaced a running partner that had refused its log, and the guest read older data | The refusal counted only while the leader heard that partner | If the leader does not, the member's own link decides | `test_vouch_does_not_replace_a_disconnected_partner_with_a_longer_log` |
| `buddy vouch` denied that a restarted member waits | Any third server's link to the partner counted as the member having its partner | Only a partner that the leader hears counts, because only that one can propose | `test_vouch_releases_a_member_whose_partner_reaches_only_a_third_server` |
| During a restore, `ok-to-stop` accepted a serving member | It took a server without heartbeats for stopped already | It uses the same presence as `status` | `test_unconfirmed_volume_serves_after_an_accepted_stop` |

**Rejected.** Honoring a refusal after the partner has stopped too. A longer log may hold only unacknowledged writes, so that would block a true vouch, for
which the operator would have no remedy but `remove`.

**Cost.** Such a volume waits for its partner's link to a controller, where it used to serve old data.

**Left.** `upgrade finalize --force` also takes a disconnected server for absent. That was read from the code, and not run.
