# Deleted controllers kept their etcd votes, while the verdict was healthy

## Symptom

The model that tested the operator's tools reduced five control hosts to three by deleting two entries. `status`
showed three of three members, but one more failure stopped the control plane.

## Cause

Nothing compared etcd's member list with the configuration, and no procedure removed a member.

## Fix

The monitor lists such a member as impaired, with the command that removes it, so the verdict is critical and
`status --wait` fails. The docs have the procedure for shrinking.

## Rejected options

A controller cannot remove the member by itself, because its own file may be the outdated one. A launcher cannot
either: with two of five members gone, the restart of a third leaves no majority.

## Test

`test_status_reports_a_vote_that_is_not_configured` in `tests/test_etcd_membership.py`.
