# The next volume of a name inherits its clients

## Problem

A guest opened `disk` by its bare name, and the volume was deleted with `--force` and created again. The guest then reconnected
through a gateway that had no marker of it, and wrote to the new volume. A testing model showed that with real QEMU. Markers are local to a
gateway, and the table that fenced the guest was deleted with its volume. Release 0.3.0 had caught the case, so stating it as an
assumption was a regression.

## Options

| option | verdict |
| --- | --- |
| Compare the process's start with the volume's creation | A QEMU that hot-plugs a disk looks the same, and it does nothing for TCP |
| Lock the name after every forced deletion | One bit, but a script that kills its VM, deletes and creates would need an `unlock` each time |
| Refuse the creation until an `unlock` | The same, and it would stop users of tokens too |
| Hashes of former clients, checked by a rule of their own, as in 0.3.0 | A second way to refuse a client, and no exit ever removed an entry |
| **The new volume starts with the old table, after the revocation that a rollback makes** | Chosen |

With the chosen rule, a deletion and a creation are a rollback as far as the table can tell. The rules for fenced processes, exits and
`unlock` apply unchanged, and the model uses the same step. It has 4,722,938 states without an error when markers can vanish at any time, and a
counterexample of 9 steps without the rule.

The table comes with the primary's reservation, so no client can open the volume between the two. A forced deletion took no reservation before, so that it
works without the primary. It now tries one first, and records a lock if that fails. An absent table must mean "unknown", and not "empty".

## What remains

A reader without an attachment is in no table. A gateway without its marker cannot tell it from a new reader, which it must admit. Recording
every reader would cost a commit for each open and bound their number, which `VOLUME+ro` exists to avoid.

A deleted name with such clients keeps an entry of about 100 bytes per client in the control log, until the name is used again. Tokens and the library leave none.
