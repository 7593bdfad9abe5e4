# All recovered snapshots had the identifier 0

**Found by** the model that tested snapshots. An incremental backup accepted another volume's backup as its backing
file, and succeeded with wrong data.

**Cause.** A snapshot's identifier is that of its request, which a recovered snapshot has lost.

**Fix.** It gets a random one. For a snapshot that is already stored with 0, the client derives one from the volume
and the sequence.

**Test.** `SnapshotScenarioTest.RecoveredSnapshotHasAnIdentifier`.
