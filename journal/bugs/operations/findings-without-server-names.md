# Some findings name no server

**Found by** the model that tested the operator's tools.

**Symptom.** `restarted_servers_wait` says to start the absent partners, but does not name them. `mass_outage`, `zone_down`,
`recovery_lacks_space`, `volumes_unavailable` and `volumes_degraded` name no server either.

**Cause.** These messages are built from counts. `servers_down` and `volume show` have the names.

**Fix.** `restarted_servers_wait`, the only one that asks to start particular servers, names up to ten absent partners.

**Test.** `test_finding_names.py`.
