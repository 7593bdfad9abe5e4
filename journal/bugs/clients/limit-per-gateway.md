# A second gateway gets a volume's whole limit again

**Found by** the model that tested the clients.

**Symptom.** A volume and its snapshot on two gateways read 2 MiB/s under a limit of 1 MiB/s.

**Cause.** Each gateway or library client enforces the limit by itself.

**Fix.** Not attempted. The primary would have to enforce the limit, or divide it among its clients.

**Test.** `test_snapshot_on_another_gateway_shares_the_limit` is expected to fail.
