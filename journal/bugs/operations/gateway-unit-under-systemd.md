# The gateway's unit under a real systemd

**Found by** a model that followed the manual on 12 `systemd-nspawn` containers (Debian 12, systemd 252, libvirt 9.0, QEMU 7.2
under TCG). The tests' stand-in for systemd could show neither bug.

## A guest failed to start at boot

libvirt's autostart failed with "Failed to connect to '/run/buddy/nbd.sock': No such file or directory".

**Cause.** The unit had `Before=libvirtd.service`, but its type was `simple`, so systemd counted it as started at the fork.

**Fix.** The unit has `Type=notify`, and a daemon sends `READY=1` when it has started. That does not depend on the cluster: with
every other host off, the unit became active, and the guest's open waited 12 s until its servers had booted. An `ExecStartPost`
that polls for the socket was rejected, because `listen` is configurable and a former process's socket can still exist.

## After a reload, a stop killed the gateway

systemd sent SIGKILL right after SIGTERM, so the gateway did not finish its outstanding requests. No acknowledged write depends on that.

**Cause.** The new process sent `MAINPID` while it was still a child of the `--detach` command. systemd then logs "Supervising
process N which is not our child", and does not wait for it on a stop. The warning first looked harmless, because systemd
did notice a crash of that process and restarted it. It is a race with the command's exit, so it did not always appear.

**Fix.** `--detach` forks twice, and the daemon continues only once it has been adopted. Sending `MAINPID` after the command's exit
was rejected, because the old process may exit first, and systemd would then stop the unit.

## Measurement

20 rounds of `systemctl reload`, then `systemctl restart`:

| | before | after |
| --- | --- | --- |
| Warning "not our child" | 18 | 0 |
| Gateway ended by SIGKILL | 14 | 0 |
| No socket when `restart` returned | 12 | 0 |

The guest's autostart failed in the one boot before the fix, and succeeded in all four after it.

**Test.** `test_reload_names_the_new_main_process` in `tests/test_gateway_replacement.py` checks both messages and the second fork.
No automated test runs a real systemd.
