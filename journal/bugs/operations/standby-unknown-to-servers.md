# `status` counts a controller as up although no server knows it

The model that tested the operator's tools added two controllers, and did not restart the servers. The verdict was
`healthy`, but after the first controller's host failed, no failover completed.

**Cause.** Servers read the list of controllers only at their start, and a standby's report ignores how many disks it hears.

**Fix.** Each controller's report counts the disks and gateways that it hears. The leader marks a controller as impaired once it has
heard fewer disks than the leader, or fewer gateways than any controller, for 5 s. Any difference counts, not only a large one: one
server with an old list stalls its volumes in the same way. `status --wait` needs equal counts at once, so a rolling restart
also waits until the servers have reconnected to each controller. A first version only dated the controller's state from the start of
the difference, and `--wait` passed when that began after the command.

**Limit.** The reports have counts, not names. A standby that lacks one disk is not marked while the leader lacks another, which is
itself a finding.

**Tests.** `test_status_reports_controllers_that_no_server_knows` and `test_status_reports_controllers_that_no_gateway_knows`. A second
test with the first name edited the servers' files, which `cluster start` generates again, so it could never have passed.
