# An etcd member cannot rejoin after hosts have exchanged addresses

**Found by** the model that tested the operator's tools.

**Symptom.** Control hosts with names restarted with each other's IP addresses. The last member joined but never answered,
and restarts did not help.

**Cause.** Probably the numeric peer URLs, which now lead to the wrong members. The controllers correct them only while
every member answers.

**Fix.** None yet.

**Test.** `test_etcd_restarts_after_its_hosts_have_exchanged_addresses` is expected to fail.
