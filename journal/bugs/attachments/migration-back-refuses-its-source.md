# A migration back to the first gateway gives its source `EPERM`

**Found by** the model that tested the rule of one writer.

**Symptom.** A moved guest's first write failed once a destination with its tag had opened the export through the gateway where that tag wrote last.

**Probable cause.** That open removes the last writer's record, so the primary no longer recognizes the source as the owner's tag.

**Test.** `test_moved_source_writes_beside_a_destination_at_its_first_gateway`.
