# A claim with the largest owner number made a volume read-only over NBD

## Symptom

The model that tested bad input attached with a claim whose owner was 2^64 - 1. No later claim was granted.

## Cause

The primary stored the claim's owner without a bound, and the next claim's limit wrapped to 0.

## Fix

A claim is refused unless its owner is in the range that the primary can have granted.

## Test

`AttachFenceTest.ClaimWithAnOwnerThatWasNeverGrantedIsRefused`.
