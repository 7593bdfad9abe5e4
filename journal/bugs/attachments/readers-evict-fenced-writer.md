# Readers evicted a fenced writer from the volume's records

## Symptom

The model that tested the gateway let 256 tagged readers leave without `DISC`. A fenced guest then wrote through a
second gateway.

## Cause

A full table evicted the void claims first.

## Fix

Sessions that have written and those that have not are each sure of half the table. After 128 later writers that never
sent `DISC`, only its own gateway may still refuse the guest.

## Test

`ClientTableTest.ReadersNeverEvictTheLatestWritersThatFillHalfTheTable`.
