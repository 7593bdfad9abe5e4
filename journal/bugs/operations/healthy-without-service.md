# `healthy` while no volume serves

The model that tested outages dropped all packets between servers. For 40 s no request was answered, `status` said `healthy`,
and `status --wait` exited with 0. An earlier review had noted that the counts are only the controller's view.

**Cause.** `assess_volume` judged heartbeats and epochs, and ignored the members' reports.

**Fix.** `VolumeStatistics` keeps each report of a stall that is older than the failure timeout, for the configuration that it names.
Members never report the end of a stall, and are silent during an attempt, so a report counts for the longest failover.

Rejected: the links in the statistics reports, which do not show an ended epoch or a client's path; and the failover's own
`is_pair_serving`, for which a full disk does not serve, so that `volume delete` would need `--force` on a full cluster.
A new leader still counts a stalled volume as healthy until the first report arrives.

**Tests.** `test_volumes_are_unavailable_while_servers_do_not_reach_each_other`, `VerdictTest.ReportedStallMakesVolumeUnavailableUntilReportsEnd`.
