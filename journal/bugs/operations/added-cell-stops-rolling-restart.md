# The documented way to add a cell failed at its last step

**Found by** following the manual on a deployment of `buddy init`. `buddy-rolling-restart OUTPUT --role controller` stopped at once
with "cell 0 has not accepted the control log of cell 1".

**Cause.** The script took the controllers in the order of their file names, and `controller-1-cell-1.toml` precedes
`controller-1.toml`. An added cell answers no `ok-to-stop` until the root has accepted it, which needs the restart of the root's
controllers. The tests added cells only to local clusters, whose command restarts just the earlier controllers.

**Fix.** The script restarts the processes of cell 0 first.

The same order made the servers' racks follow the hosts' names. Where those alternate between zones, each rack would have waited
for the replays of the previous one. The script now finishes a zone before the next, as `cluster restart` does.

**Tests.** `test_script_restarts_a_zone_at_a_time_and_the_root_first`, and `tests/guest/test_upgrade_from_release.py`, which adds a cell.
