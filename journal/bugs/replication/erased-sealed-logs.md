# A write that both sealed logs had lost was reverted

**Found by** the model that tested the store.

**Symptom.** Damage erased the last batch of both members' logs, but not their seals. The pair continued, a read returned the
older data, and only `writes_possibly_lost` showed it.

**Cause.** One truncation mark stood for a batch that may be torn and for a sealed batch that is missing. Two truncated members
must continue after a power loss, so they always did.

**Fix.** The mark has a second value for a proven loss. It lasts through later recoveries and checkpoints, and the server registers it. If both
members are truncated and either loss is proven, the controller grants no epoch until `buddy vouch --force`. One proof is enough, because the
other member may have stopped before its seal.

**Cost.** The lost headers named the changed volumes, so every volume of the two stores waits. No crash causes the wait.

**Tests.** `test_truncated_pairs.py`, `ErasedBatchTest`, `StoreDamageTest.ProvenLoss*` and `PowerLossProvesNoLoss`.
