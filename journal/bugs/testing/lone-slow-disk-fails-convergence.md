# A schedule with one slow disk never converged

**Found by** seed 21131 at e8966070: "lineage-11@s0041 is never on two complete members".

**Cause.** The schedule was wrong, not the product. It gave one of four servers a slower model of disk, with writes of 5 ms against 0.18 ms, and did not count that as
a fault to repair. The server became a suspect after 100 s and rightly failed every test. Its volumes then wait for `server_wait_seconds`, 15 minutes, but the schedule waits for 10.

**Fix.** 26414dd9 gives such a server the faster model before the convergence. At e8966070 the seed failed by itself and with `--restore`, `--hold-faults` and
`--cells 2`. With only that commit's change on top, all four pass.
