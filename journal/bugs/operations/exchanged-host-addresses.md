# Stored and cached IP addresses led to the wrong host

The model that tested the operator's tools let named control hosts exchange their IP addresses.

| symptom | cause | fix |
| --- | --- | --- |
| One etcd member never started again | Another member's numeric peer URL had the joiner's own address. A goroutine dump showed it in `getVersion`, which has no timeout, before it serves its port. Controllers correct URLs only while every member answers | The launcher corrects the URLs before it joins. etcd refuses a URL that another member has, so that member loses it first |
| One controller heard no disk | A server reconnected to a cached address, reached another controller, and kept the connection. The etcd client did the same, and then counted one member twice | A connection is closed once its address has passed from its name to another that the process uses with the same port |
| After all three controllers had rotated their addresses, one missed a disk in 3 of about 16 runs | The closed connection was the newer of two to that controller, and `HeartbeatMonitor` ignores heartbeats on an older one | The controller closes a superseded connection that sends a heartbeat after its successor has closed. `ControllerTest.DiskIsHeardAfter*` shows it |
| Found by reading: a launcher took another member's report, or its own, for that of an absent member whose log may be newer | Reports did not identify their sender | They have its configured peer address |

Links between servers were not affected: their first message names both disks.

## Rejected on paper

- Controllers correct URLs at any time: a joining etcd exits if the membership changes.
- Close a connection whenever its name's record changes: one wrong DNS answer would then end working connections, and
  every name would need periodic lookups. Now a name is refreshed only while another has its address and port.

## A failed attempt

With five members, one may take the address of a lost host whose name has no record. The launcher removed that member's
numeric URL too, but the joining etcd 3.4.23 then panicked with "index out of range", with names only in `/etc/hosts`.
Probably it resolves every member's name at a join; that was not confirmed. The branch was removed.

## Not covered

While two names resolve to one address, our clients cannot tell which is right. A running etcd's member list does not
identify its sender either. A first version of the etcd client's test let one etcd answer on two members' peer
addresses. The control plane then often had no leader, so the test now uses a sole survivor.

**Tests.** `tests/test_exchanged_addresses.py`.
