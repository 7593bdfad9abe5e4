# Audit of the fault tests

The question was whether each counterexample of the protocol model, and each rule that the model left out,
has a directed test. Random schedules detect the seeded bugs too, but their seeds shift with every change.
So the first 32 seeded bugs, and 7 further rule removals, ran against the directed tests alone.

| rule | finding |
| --- | --- |
| Servers durably remember the control log's position | **A bug.** It was tested only with scripted servers. A real one stored a position only if it arrived 10 s after the previous one, so a quiet cluster never stored that of its last failover. After a power loss, controllers with empty disks led a rolled-back log and released the current buddy. A timer would leave a window of 10 s. The position is now stored with each view and release, which write to the store anyway. |
| A forked log is not led; a release voids a grant for the same copy; a repair with over three retained copies is urgent | Correct, but no directed test failed without them. Each now has one. |
| A prepare lowers the watermark; a fill repairs a damaged source block; the scrub keeps its rate; an old store file is kept | Correct, but not asserted by a test of their own. Each now is. |
| A commit waits for the proposer's sync | Only random schedules detect its removal. |

`scripts/check-seeded-bugs` no longer ran: one edit matched nothing, and two did not compile. The style check
now requires every edit to match. Only a real run shows that they compile.

On real processes, no wrong read resulted from: a server, a controller and an etcd member rolled back
together; an old etcd disk beside a lagging member; store files that were truncated, stopped or running, or
overwritten; a drain from a damaged source; a flapping buddy; or a paused buddy without a control plane.

## Configuration files

Line endings, byte-order marks and spacing changed no result in the four daemons' files. Of 62 malformed
files, these were mishandled:

| input | before |
| --- | --- |
| A key with 200,000 dotted parts | Stack overflow in toml++, which limits only the nesting of values |
| A space in an address | Counted as a host name, so the server listened on all interfaces |
| Port 0, or `server.address` on `0.0.0.0` | The server started with an address that no other machine can use |
| A NUL in a path; a small gateway buffer | An error about `loops`, and one that named no key |
