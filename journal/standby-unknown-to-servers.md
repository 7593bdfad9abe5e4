# `status` counts a controller as up although no server knows it

The model that tested the operator's tools added two controllers, and did not restart the servers. The verdict was
`healthy`, but after the first controller's host failed, no failover completed.

**Cause.** Servers read the list of controllers only at their start, and a standby's report ignores how many disks it hears.

**State.** Open, and no fix has been attempted. `docs/etcd.md` now has the procedure. A standby could report itself as
impaired once it has heard far fewer disks than the leader for 5 s.

**Test.** `test_status_reports_controllers_that_no_server_knows`, an expected failure.
