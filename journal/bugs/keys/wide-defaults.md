# Guest metrics and new gateways' keys were open by default

**Found by** the model that listed the promises.

**How it showed.** Any host could read volumes' and attachments' names at `/metrics/guests`. In a cluster from 0.3.0, `buddy init`
gave self-attach to every new gateway, for as long as `credentials/client.key` existed.

**Fix.** The path exists only on a loopback address, or with `public_guest_metrics`. A gateway cannot verify another key, so it
could not ask for one. `buddy init` passes the rights of `client.key` only to gateways whose files it had written before.

**Cost.** A remote scrape of that path needs the new setting.

**Test.** `test_guest_metrics_reach_other_hosts_only_if_configured`,
`test_only_gateways_that_used_the_client_key_inherit_its_rights`.

**Not fixed.** A stolen server key poses as any key to other servers until a rotation. It holds the verifier of a symmetric
scheme, so ending that takes public-key handshakes.
