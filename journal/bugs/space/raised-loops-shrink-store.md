# Raising `loops` took reserved space

## Symptom

The model that tested the store raised `loops` from 1 to 2, and guests got `ENOSPC`.

## Cause

The loops share `capacity` equally, and nothing compared a store's new share with its reservations.

## Fix

A store records its capacity. With a lower one, or before further stores are created, the server compares it with the
stored views and refuses to start. It does not compare at every start, because outdated views could then keep it down.

## Test

`test_raised_loop_count_leaves_reserved_space`.
