# VOLUME+TAG@NAME opened the volume instead of the snapshot

## Symptom

The model that tested the clients put the tag before the snapshot's name, and got the volume's current data.

## Cause

Everything after `+` was the tag.

## Fix

A volume's tag must not contain `@`, and the refusal gives the right order.

## Test

`ExportOpenerTest.RejectsInvalidNames`.
