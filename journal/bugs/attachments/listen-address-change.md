# A gateway forgot its clients when its listen address changed

## Symptom

The model that tested the clients widened `listen` from 127.0.0.1 to 0.0.0.0. A fenced guest then overwrote newer data.

## Cause

The session file is named after the address's text, and no other file is loaded.

## Fix

[The volume records each session](fenced-tag-at-second-gateway.md).

## Failed attempts and wrong guesses

Loading every file of `state_directory` was not built, because several gateways may share that directory.

## Test

`test_stale_guest_never_overwrites_after_a_change_of_the_listen_address`.
