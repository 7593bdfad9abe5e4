# Failovers without DNS, and what we assume of etcd

## Problem

With host names, losing the first nameserver together with the leader's zone stopped all failover
for 71 s. The etcd client resolved at each connection and gave up after 320 ms, long before the
resolver turned to the second nameserver. Three more places had the same dependency: a gateway's
first connection to a new primary, a server's reconnection to a peer, and etcd's own peer
connections, whose dial timeout is about 1.3 s.

## Our own processes

| option | judgment |
| --- | --- |
| Longer timeouts | The failover still waits, for the resolver's 5 s. |
| Resolve once at the start | A replaced host then needs a restart of everything. |
| Servers register their own IP address | Debian resolves a machine's own name to 127.0.1.1. |
| **A cache that serves the last address and refreshes it on use** | Chosen. A moved host costs one failed connection. |
| Refresh every name periodically | Lookups grow with servers times partners, for nothing. |

The cache alone leaves a gateway that first hears of a server during the DNS outage. So every
controller, standbys too, resolves each registered server, and sends the result as a hint with the
name. A receiver uses the hint only until its own lookup succeeds. Loopback results are not sent.

## etcd's peers

Go's resolver cannot be given a cache from outside, short of a mount namespace or a proxy in the
Raft path. Numeric peer URLs at bootstrap would need all launchers to agree on each other's
addresses, which 127.0.1.1 prevents, and would break a cluster that is renumbered as a whole. etcd
accepts several peer URLs and alternates after a failure, so the controllers add the numeric one to
a running cluster. The price: while DNS is silent, a reconnection can spend one dial timeout on the
name. An election among connected members makes no new connection.

`tests/test_host_names.py` silences both nameservers, resets etcd's peer connections and kills the
leader's zone. It passes in 7 s with etcd 3.4.23 and 3.5.16. With IPv4 addresses only, the previous
release fails both of its scenarios: the first volume cannot be opened within 30 s.

A wrong guess: that a new etcd cluster reports its binary's version. It reports 3.0.0 until every
member has answered, so the launcher refuses only a cluster that is *newer* than its program.

## Versions

3.4.23 and 3.5.16 pass all of `etcd_test`, including the sole-survivor rewrite of the write-ahead
log. No build of 3.6 or 3.7 was available to test, and 3.7 lacks a flag that we pass, so both are
refused.

## Stale reads

etcd can answer a linearizable read from the past after a pause. The uses of reads were:

| use | effect of a stale answer | now |
| --- | --- | --- |
| The launcher's test for a healthy majority | It could set its data aside on the word of a deposed leader | Goes through Raft |
| A standby's poll | A shorter log looked like a rollback, and the standby dropped its state | A shorter log is read again through Raft |
| The snapshot manifest | An older or no snapshot | Goes through Raft |
| Reading back an append | A resend, which the comparison guards | Unchanged |

Sending every poll through Raft would add 40 entries a second to the leader's 10, each with a sync
on three disks, in front of the appends of a failover. That was not built.

## Peer URLs during a join

On real machines, the last member of a new cluster sometimes exited with "error validating peerURLs". The
other two had formed a majority, so it rejoined under a new identity. A controller saw a member list in which
every member had started, and added the numeric URLs after the launcher had copied the old ones. The list cannot
show a join that is about to begin, so controllers now change URLs only while every member answers.
