# `status --wait` ignored etcd

## Symptom

The project's own reviews noted that it succeeded while etcd members were down, although the runbook uses it to
decide when the next host may stop.

## Cause

It counted only volumes.

## Fix

It also waits for every etcd member. While all servers of a zone are down, a majority suffices, so that it can still
follow the heal of an outage.

## Test

`test_status_waits_for_every_etcd_member` in `tests/test_etcd_membership.py`.
