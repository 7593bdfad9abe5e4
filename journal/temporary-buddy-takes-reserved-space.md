# Temporary buddies took reserved space

## Symptom

The model that tested the store overwrote all volumes while one of three servers was down. The other two filled up,
guests got `ENOSPC`, and the cluster did not heal.

## Cause

Placement checked the floor only when it chose an empty buddy, and a server knew no reservations.

## Fix

Views name the copies without a reservation, and each server computes its spare space. Without any, writes to such a
buddy wait, and it is replaced by a server that has some. Letting all writes succeed is impossible: in that case two
servers cannot hold two copies of everything. Limiting the used bytes instead would not protect thin volumes.

## Test

`test_outage_leaves_reserved_space`.
