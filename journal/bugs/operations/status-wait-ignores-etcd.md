# `status --wait` ignored etcd

## Symptom

The project's own reviews noted that it succeeded while etcd members were down, although the runbook uses it to
decide when the next host may stop.

## Cause

It counted only volumes.

## First fix

It also waited for every etcd member, or for a majority while all servers of a zone were down. Later reviews by models,
and the tests below, showed that it still succeeded in four unsafe states:

| state | cause | fix |
| --- | --- | --- |
| A member was killed just before | The leader polls once a second | Each state has its age, which must be less than the command's |
| A controller is down | They were not counted | They count like members |
| A member answers, but lags | The monitor compared no progress | Each poll makes a linearizable read, and a failure is the finding `etcd_lagging` |
| A zone is down with its member | The exception served the runbook's other use, following a heal | That use needs `--volumes-only` |

A wait now takes up to a second longer. A script that follows a heal during a zone's outage needs the new flag.

## Tests

`test_status_waits_for_*` in `tests/test_etcd_membership.py`, and `test_status_reports_a_lagging_member`.
