# A deleted snapshot could be read and cloned through its import

**Found by** the model that tested snapshots and clones.

**How it showed.** `imported-ID@content` could be opened and cloned, also for a minute after its source's deletion.

**Cause.** Only the import's volume was hidden, and not its snapshot.

**Fix.** Lookups and `describe_template`, with which every clone in a cluster of cells begins, use `resolve_visible_snapshot`.
The creation itself still names the import, because that is how a command clones it.

**Cost.** None.

**Test.** `test_import_can_neither_be_opened_nor_cloned`.
