# A status test failed when its one sample fell into an etcd election

**Found by** CI.

**Symptom.** `test_absent_controllers_etcd_members_and_gateways_are_named` saw the verdict `critical`, not `warning`.

**Cause.** The killed member was etcd's leader. The controller polled the two others before they had elected a new one, and both
answered `etcdserver: no leader`. That is the documented finding `etcd_error`, and it was true: no failover could commit. The test waited
for three findings, and then asserted on the same sample that there was no critical one.

**Fix.** The test waits until those three findings are the only ones, which is stricter. Hiding a short election in the verdict was
rejected, because the verdict would then be wrong.

**Failed attempts.** 36 kills at various offsets from the poll did not hit an election. Pausing a survivor for 2 s did.
