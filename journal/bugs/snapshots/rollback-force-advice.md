# A rollback advised `--force`, and then refused it

## Symptom

A model that reviewed the commands ran `volume rollback` under a connected client.

## Cause

The message was shared with `volume delete`, whose `--force` also overrides a connected client.

## Fix

The primary reports whether a forced reservation would fail, and the command then omits the advice.

## Test

`test_rollback_advises_force_only_where_it_would_succeed` in `tests/test_delayed_changes.py`, which fails on the
previous release.
