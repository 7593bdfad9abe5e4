# A forced vouch reverts writes that the running buddy holds

**Found by** the model that tested the store.

**Symptom.** The primary's log had lost sealed writes. The buddy had them, but was truncated too, so the pair waited. After
`buddy vouch --force`, reads returned the older data.

**Cause.** The vouch names the primary whatever its log, and permits it to replace its partner. The buddy refuses the shorter log, and the
primary then pairs with a spare server before the buddy repeats its own request.

**Fix.** A vouch does not count while a running, undamaged partner has refused the member's log. That partner proposes instead. Being
truncated itself, it may need a second forced vouch.

**Test.** `test_forced_vouch_keeps_the_longer_log_of_a_running_buddy`.
