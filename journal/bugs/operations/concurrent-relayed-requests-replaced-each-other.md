# Concurrent vhost-user attaches through the API waited for 10 s and failed

**Found by** the model that tested the clients and connectors. Of eight simultaneous attaches with one key, six got 503 after 10 s, without any fault.

**Cause.** The leader relays such a request to the gateway, and kept one unanswered request per caller's connection. That suited the `buddy` command. The API
sends all requests of a key over one connection, so each new request silently replaced the previous one. Detaches and queries of guests took part too.

**Fix.** The relay keeps every unanswered request. A caller gives up without telling the leader, so a frozen gateway would let them accumulate: beyond 1,024 on
one connection, the oldest fails with a retryable error. The controller's other tables by connection were read. Only that of backups holds a request's state, and
no program reads two backups over one connection.

**Cost.** None in messages or formats.

**Test.** `test_concurrent_vhost_user_attaches_with_one_key_succeed`, which fails on 0.4.0.
