# Some sizes with a unit are not rounded

**Found by** the models that tested the operator's tools and checked the documents.

**Symptom.** `volume clone --size 1.1M` and `volume create --size 1000B` are refused.

**Cause.** The clone command does not use `parse_volume_size`, which deliberately takes a number of bytes as exact.

**Fix.** `volume clone` uses that function too, and `B` counts as a unit.

**Test.** `test_every_volume_size_with_a_unit_is_rounded`.
