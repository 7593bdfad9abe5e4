# The stand-in for systemd restarted etcd before its last thread had exited

**Symptom.** The upgrade from 0.3.0 with guests timed out once, at a load average of 170. A restarted member had exited with "another etcd member uses it".

**Cause.** `systemctl_over_ssh` waited for `/proc/PID/exe` to vanish. That happens when the first thread releases its memory, and a `flock` lasts until the last
thread has closed the files. The first guess was the launcher's helper process, but that is forked before the lock is taken.

**Measurement.** etcd inherited a locked directory and got SIGTERM. Directly after the wait, the lock was still held in 30 of 30 runs with a busy poll of
`/proc/PID/exe`, and in 0 of 30 with a pidfd. systemd reaps the process, so the product is not affected.

**Fix.** The stand-in waits on a pidfd.
