# Degraded volumes without an alert, and unknown ones as degraded

The model that listed the promises found that `BuddyVolumesDegraded` did not use the verdict's finding, and that unknown
volumes counted as degraded.

**Cause.** The rule subtracted two gauges. Its delay of 30 minutes restarted whenever one scrape fell into an election or a failover.

**Fix.** The rule takes the finding's maximum over two minutes. The metrics and the error of `status --wait` count unknown volumes
separately. `status --json` still includes them in `degraded`: that is documented, and a script that waits for
`degraded + unavailable == 0` would otherwise take a leader that hears no server for a healthy cluster.

**Tests.** `alerts_test.yml`, `test_metrics_and_wait_show_unknown_volumes_as_unknown`.
