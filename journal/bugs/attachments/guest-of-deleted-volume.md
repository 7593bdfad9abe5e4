# The guest of a deleted volume wrote its successor

## Symptom

The project's own record listed it. After `volume delete --force` and `volume create`, a proxy reconnected the old guest
to a second gateway, and it wrote the new volume. A fenced guest needs no `--force` for that.

## Cause

NBD reconnects by name, but the [records of the clients](fenced-tag-at-second-gateway.md) ended with the volume.

## Fix

A reservation stops new sessions, and its reply has the keys of all recorded ones. The deletion stores them in the
control log under the name. The next volume of that name gets them in its lineage, and treats them as
[evicted](evicted-writer-counted-as-new.md). A forced deletion now reserves too. If it reaches no primary, it stores
"every tag and every anonymous client".

Costs: a forced deletion waits up to 1 s for clients to leave, and 5 s for an absent primary. Reusing a killed guest's
tag on the new volume needs `volume forget-clients`. The control plane keeps 10,000 such names.

## Failed attempts and wrong guesses

None was built. Refusing every tag after every forced deletion needs no keys, but breaks scripts that recreate a
volume. Reading the keys without a reservation misses a client that opens the volume before the deletion.

The first version also passed on the keys of ended processes, which the model that tested the gateway found. The gateway
marked their records abandoned within 0.5 s, which admits a deletion, but removed them only every 10 s. After 1,025 fio jobs
over a name's lifetime, each new volume of that name refused every untagged process. The gateway now removes those records
in place of marking them. The key of a process that still runs at the deletion stays until `forget-clients`.

Tags still accumulate, so 1,025 of them without `DISC` over a name's lifetime refuse every tag until `forget-clients`. Nothing shows
that a tag's guest has ended, and a bounded set that dropped one would let that guest write the new volume.
No bounded set avoids this: one that never loses a key needs bits for each key, or else includes nearly every new one. A larger set only
moves the limit, and every view carries it. An expiry would admit a guest that was paused for longer. The refusal no longer
recommends an unused tag.
`test_new_tag_opens_a_volume_whose_name_has_had_many_tags` is the expected failure.

## Test

`test_guest_of_a_deleted_volume_never_writes_its_successor_through_a_second_gateway` and
`test_ended_processes_do_not_restrict_later_volumes_of_the_name`.
