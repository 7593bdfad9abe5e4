# A restore undid a resize although writes beyond the old size were acknowledged

**Found by** the model that tested the store. The buddy reached no controller, and the primary's disk was lost with the control plane.

**Cause.** The primary forwarded its view once per link session, so the buddy never stored the new size.

**Fix.** The view also precedes the first entry after the size has changed.

**Test.** `test_restore_keeps_a_resize_with_acknowledged_writes`, which failed in 4 of 9 runs without the fix.
