# An etcd member that resumes from an old memory image votes with its old log

The project's own reviews listed it without a test. The tests start etcd on an old copy of its directory without the
launcher, beside a lagging member, while the third member and every controller that saw the later records are down.

**Result.** The two elect a leader with the short log. The servers have stored a later position, so both controllers log
`control_log_rolled_back` and refuse to lead. `--sole-survivor` on the third member recovers every record.

**What remains.** While those servers are unreachable too, a controller serves the short log, and `volume list` omits a
volume. The refusal begins when a server returns.

**Why no fix is possible.** Every reachable process, with its memory and disk, is then in a state that it also has if
the first host failed before the records were written, and the second was paused. In that history the two members must
continue, or the control plane would not survive one host's failure after a pause. A jump of the clock or a hypervisor's
generation identifier reaches a process only after etcd has resumed, and not on every hypervisor.

**Tests.** `test_log_of_a_member_with_old_memory_is_refused`, and the expected failure
`test_log_of_a_member_with_old_memory_is_refused_without_servers`.
