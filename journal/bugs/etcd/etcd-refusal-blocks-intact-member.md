# A member that refused its leader's database kept the intact member from starting

## Symptom

In one CI run, a lagging member refused a damaged leader's database every second for over a minute, although the intact
third member had been started.

## Cause

A deadlock. The two running members could not commit, so the third could not rejoin. They were a majority, so it could
not start from its disk either. Only a restart of one of the two ended that.

**Wrong guess:** a race under load. 42 runs of `test_lagging_member_waits_while_only_a_damaged_member_runs` on one or two
cores all passed, because that test restarts the leader. Without the restart, the first run failed.

## Fix

After three consecutive refusals while its vote is needed and a launcher with data waits, the lagging member exits, and
its unit restarts it. The ordinary order of starts then applies: the intact member has the more recent log and starts,
and the lagging one rejoins. A local cluster has no units, so it needs `buddy cluster start`.

Letting the third member start beside the other two was rejected on paper. If its disk is old, it and the lagging member
can elect a leader without the only complete log.

## Test

`test_intact_member_returns_beside_a_damaged_leader_and_a_lagging_member`.
