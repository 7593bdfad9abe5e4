# Running servers did not reveal a control log from an earlier term

**Found by** the model that tested the operator's tools. The control hosts returned from disk snapshots. The verdict was
`healthy`, later volumes were missing, their servers could be drained and removed, and no volume failed over.

**Cause.** A server ignores a leader whose term is below one that it has followed. So it never registered, and only a
registration carried its log position. Its heartbeats made it count as up.

**Fix.** Heartbeats already carry the followed term. A leader steps down if one of its own disks reports a later one. If
a read that began after that report still lacks the term, the log is rolled back, and the controller does not lead.

**Test.** `test_running_servers_reveal_control_hosts_from_an_earlier_term`, which failed without the fix.
