# A vhost-user guest of a deleted volume hung after its gateway's restart

**Found by** the model that tested the clients. After `volume delete --force` and a restart of the gateway, no request finished or failed for 200 s.

**Cause.** The new process looks the volume up by name, and gets "unknown" or, for a key without self-attach, "denied". Neither proves a deletion: a controller
with an empty log, or one that has revoked the key, says the same, and the guest must outlast those. Only a subscription to the volume's identifier reports a
deletion, and the client subscribed only to volumes that it had opened.

**Fix.** After such an answer, the socket's check subscribes to the identifier for 2 s. A leader reports it as deleted only if its own log has issued it.

| rejected option | against |
| --- | --- |
| Store the end in the socket's record | It misses a deletion while the gateway is down |
| A lasting subscription | It ties the client to the cluster that answers. After an empty control plane and a restore, the gateway would refuse the restored one |

**Cost.** Two messages per minute for each socket whose volume is unknown. It works with the controllers of 0.4.0. If the answer takes longer than 2 s, the
guest waits for the next check, a minute later.

**Test.** `test_guest_of_a_deleted_volume_gets_an_error_after_a_restart`. Three of its four cases failed on 0.4.0.
