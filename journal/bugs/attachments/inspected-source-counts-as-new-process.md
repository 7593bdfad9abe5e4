# After `qemu-img info` on its tag, a migration's source overwrote the destination

**Found by** the model that tested the clients.

**Symptom.** The source's connection was broken, and `qemu-img info` opened its tag. The source then reconnected and overwrote the idle destination's
data, or its write used up the handover permit.

**Cause.** `replace_tag_user` gave the tag's session to the reader. The guest's own record matched only after a write at the same gateway had revoked
it. So the guest matched a session whose process had ended, and `reconcile_tag_session` replaced that session's claim with a new one.

**Fix.** None yet.

**Test.** `tests/test_nbd_inspected_source.py`.
