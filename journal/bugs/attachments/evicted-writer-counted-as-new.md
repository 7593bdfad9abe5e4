# A volume forgot a fenced writer after 128 later ones

## Symptom

The project's own record listed it. After 256 tagged writers had left without `DISC`, a fenced guest wrote through a
second gateway.

## Cause

A full table [evicted](readers-evict-fenced-writer.md) its record without a trace.

## Fix

An evicted record leaves 32 bits of its key, and a new session with that key is refused with the remedy,
`buddy volume forget-clients`. After 1,024 keys, the set includes every key of its most frequent kind. So about 1,280
tags that never sent `DISC` need that command once, and do not affect untagged processes. The key does not cover a client
that also [changes its identity](changed-client-identity.md).

## Failed attempts and wrong guesses

None was built. A Bloom filter would refuse random new clients long before it is full, a killed QEMU among them.

## Test

`test_fenced_tag_never_writes_through_a_second_gateway_after_many_writers`,
`ClientTableTest.NoEvictedTagCountsAsNewUntilItIsForgotten`.
