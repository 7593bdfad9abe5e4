# Ownership by attachments

## Problem

Release 0.3.0 listed eleven ways to lose a write, admit a second writer or answer wrongly, and about twenty more rows on
stalls and refusals. Most had one cause: NBD carries no identity, so the gateway inferred one from `/proc`, process names,
descriptors and tags. Three releases of patches had each brought new second writers. The mechanism had grown from 2,616
to 5,252 lines in 48 commits. "May this client write" was decided in seven functions, from state in three stores, and no
model covered it.

## Options

| option | result |
| --- | --- |
| Patch each case | Rejected by its record: each of three rounds added cases |
| A rule without identities, such as "the newest connection wins" or "one reconnect" | A search of such rules found none that lets a client survive a second break without admitting a stale one |
| Tokens only | The smallest design, but `qemu-img`, fio and every existing VM open the bare name |
| Tokens, and the bare name for listed programs on a Unix socket | Chosen. A failed identification can only refuse |
| The table in the control log | The model has a counterexample: a restore revives a detached writer. It would also put the control plane on a reconnect's path |

## Decisions within the design

- **The rules are pure functions** (`src/attachment`), and only the primary calls them. The gateway's part is to identify
  a peer, to keep markers, and to report ends.
- **The primary promotes at the first write.** The earlier gateway sent an attach before it, which needed claims, a scan of
  the store for later writes, and a repetition against delayed attaches. All three are gone.
- **A generation is the table's version,** so a request names only that. My first interface stopped there. A false vouch
  rolls the table back and reuses versions, so the check also compares the native client's identifier.
- **The primary generates tokens.** If the command did, a retry after a lost reply and a detach would bring a dead token
  back.
- **The table remembers its last eight changes.** With the compare-and-swap alone, an open whose reply is lost in a
  failover is repeated as a resume, which uses up an unidentified client's only break.
- **A library client that is absent becomes a candidate.** Programs rely on attaching again after a crash. Removing the
  entry would let a mere `qemu-img info` fence a program that is only cut off. Leaving it as a writer beside candidates would
  break the invariant that no candidate exists beside a writer.
- **Only clients of the bare name count against an unidentified peer,** not read-only tokens or the library. Otherwise
  one crashed program would make a volume read-only for TCP clients for good.
- **`allow-handover --revoke` and a destination that has used the permit.** Fencing it would race with the report of the
  source's exit, and could stop a guest that has just migrated. I first left it alone, but that silently took from released
  scripts the protection that they had. It now waits for the source's end, as in 0.3.0.
- **Conversion.** A former tag becomes a token that is derived from its hash, so the gateway needs no state for it. A last
  writer that was no longer the holder becomes a candidate, unless it is a process whose exit will be reported, because 0.3.0
  let a new client take such a volume. A session that had not written continues as a candidate only if no attach has followed its
  open. The alternative, a scan of the blocks' versions, would keep the old mechanism for a guest that has never written.

## The model

| configuration | connections | states, without an error |
| --- | --- | --- |
| Two tokens, shared and read-only | 3 | 36,390,042 |
| The replacement of a gateway process | 4 | 27,006,928 |
| Rollback, unlock and one token | 3 | 10,774,136 |
| Handover and the library | 3 | 8,283,836 |
| The replacement of a gateway process, and handover | 3 | 6,825,736 |

Adding `unlock` gave three counterexamples.

1. I first assumed that the operator stops the clients without an attachment of their own. A guest that was unidentified
   once, and identified later, then reached a rolled-back volume. The assumption must name every client that has ever been
   unidentified.
2. The model let a stopped guest start again at its `DISC`. That was an error of the model.
3. `unlock` reset the count of the unidentified peers' marker while one of their connections was open. That connection's `DISC`
   then deleted a later client's marker. Open connections must keep counting. The rule is `WITHOUT_OPEN_CONNECTIONS_AT_UNLOCK`.

`OwnershipPropertyTest` runs 5,000 random histories against the code. By itself it detects 13 of the module's 20 seeded
bugs. Of the other seven, three only refuse a client, and four need what it lacks: a duplicated command, two guests with one token,
a destination without a permit, or a rejected reconnect followed by another writer. A scenario test detects each of the 20.

## What independent testing found

These lay outside the model, in what I had taken for plumbing.

| find | cause | fix |
| --- | --- | --- |
| After the upgrade, a second process used an idle guest's tag, and the guest then overwrote it | A volume's record of a tag has no process, so B9 began only at the first reconnect | The session file's process becomes a marker, which refuses other identified processes |
| A guest behind `qemu-nbd` wrote as a new client after `systemctl restart` | The model's relays forward bytes, but this one sends its own `DISC`. The test had used `SIGKILL` | A known re-exporter's `DISC` is a break. Distrusting every unidentified `DISC` would lock a name at the second run of any script. Over TCP it remains an assumption |
| A reader continued after a rollback, if an `unlock` had preceded that | The gateway learns of an `unlock` only at the next open | An `unlock` voids an obsolete marker only if it provably followed the change. The cost is a second `unlock` in the other order |
| `attach --name vm1 --replace TYPO` printed the old URI | The check for a repetition compared two null pointers | Both names must exist, or have ended lately |
| A guest with paths to two gateways wrote to a re-created volume | Markers are local to a gateway | At first a stated assumption, which was a step back from 0.3.0. See [name-inheritance.md](../bugs/attachments/name-inheritance.md) |
| A relayed writer hung after the upgrade if a direct reader had been open | The reader became an attachment, which forbids a resume | A process whose export was read-only is not converted |
| The first fix for tags admitted a relayed second client | I had exempted unidentified peers, since one may be the tag's own process | Only a process that this release identifies gets the marker, which then refuses all others |
| `qemu-img info` on an endpoint fenced the program that used it | A3's one connection was enforced only inside a gateway | The primary applies it between the library and other clients |
| A gateway without self-attach repeated a release for ever | Its key had lost the right to the volume with the attachment | That refusal ends the repetition |
