# Local clusters and configuration

## Ports

A local cluster keeps its addresses across `down` and `up`, because etcd stores its peers'
addresses, and test suites start many clusters at once.

| option | problem |
| --- | --- |
| Bind port 0 and record the result | The port is in the ephemeral range, so an outgoing connection can take it while the daemon is down |
| Probe a block of ports on 127.0.0.1 | Two clusters can choose the same block before either binds it, and a new cluster can take the ports of one that is down. Both need a machine-wide registry, shared between users |
| A random address in 127.0.0.0/8 per cluster | Chosen. There are 15 million, so no coordination is needed. Only wildcard listeners can conflict, and a probe skips their ports |

Linux routes all of 127.0.0.0/8 to the loopback interface. Outgoing connections still have the
source 127.0.0.1, so they never occupy a cluster's ports.

## Which processes are running

A pid file needs the start time and boot identifier to survive pid reuse, and a check for zombies,
which are common in containers whose pid 1 reaps nothing. Instead the child takes a POSIX record
lock between `fork` and `exec`. The lock survives `exec`, also etcd's, and `F_GETLK` reports the
holder. It also makes a double start impossible.

A lock alone is wrong for `kill -9 PID; buddy cluster start NAME`: the process holds it until it has
exited. A holder with SIGKILL pending therefore counts as stopped, and `start` waits for it.

All children of one command inherit one pipe and close it when they have started, so the parent
waits for one end-of-file instead of probing 2,000 ports, which it could not reach in other network
namespaces anyway.

## Readiness

The first version of `cluster up` waited for a leader and the servers. The etcd logs showed that the
third member could join 1.6 s after the first, so a test that cut a zone at once could have lost the
majority. `up` and `start` now also wait for a linearizable read from each member that they start.

## Stopping

SIGTERM makes a server hand over its roles, so terminating all servers would start a failover for
every volume. `down` lets the gateway finish, then kills the control plane and the servers.
Everything acknowledged is durable, and every `down` and `up` exercises crash recovery.

## One topology model

`cluster up` writes a topology file and then takes the same path as `buddy init`. So the local
cluster tests the generator, editing the file is the way to change a local cluster, and adding
servers is an append. Tuning keys are validated by the daemon's own reader and copied through, so a
new key needs one line.

## Command line

CLI11 is header-only and slow to compile. Commands describe their options as data (`cli/options.h`),
and only `main.cpp` includes it.

## 2,000 servers

One run on 32 cores that other builds and tests already saturated (load average 250 to 520), with
`--servers 2000 --cache 4M --capacity 4G`:

| step | time |
| --- | --- |
| `cluster up` | 25 s |
| `volume create --count 150000 --size 1M` | 109 s, through 13 changes of leader, without an error |
| `status`, `server-admin list`, `cluster ps` | 0.23 s, 0.30 s, 0.74 s |
| `volume list --json` | 6.9 s |
| The dashboard's summary (127 KB); redrawing its 2,000 servers in Chromium | 0.14 to 0.27 s; 0.12 s |
| `cluster down` | 1.5 s |

The likely cause of the leader changes is that each daemon is its own session, and with the kernel's
automatic grouping each session has the same weight, so the leader had the share of one server.
Controllers and etcd members now start at nice -10 where that is permitted. That change has not been
measured by itself.
