# An etcd member outlived the launcher's child

## Symptom

The model that tested the control plane killed the launcher's child, and let its member lag by more than the leader's
log. The member never caught up, while `buddy status` said healthy. After a second member stopped, nothing committed.
[etcd-lagging-member-copies-damage.md](etcd-lagging-member-copies-damage.md) had introduced this.

## Cause

Nothing supervised the child. Without it, etcd's renames fail with ENOSYS, so etcd cannot install a received database.
A learner would not be promoted either.

## Fix

The child holds the only writer of a pipe. etcd inherits the reader, which has `O_ASYNC` with SIGKILL as its signal. So
the kernel kills the member when the child ends for any reason, and the unit restarts both. `PR_SET_PDEATHSIG` already
covered the other direction.

Considered and not built: a second child that waits for the first, which could itself be killed; and SIGTERM, after
which the member's exit would depend on a graceful shutdown with failing renames.

The cost is one restart of the member, with an election if it led. Only the unit's status records the signal. The kernel
drops it for process 1 of a pid namespace, so a container needs an init process. The verdict of `buddy status` still
ignores how far a member lags.

## Test

`test_member_and_child_exit_together`. Its case `child-SIGKILL` failed without the fix.
