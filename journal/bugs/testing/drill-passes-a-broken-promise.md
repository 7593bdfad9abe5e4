# The drill could pass with a broken promise

**Found by** the model that listed the known bugs from the project's history.

**Cause.** A budget limits what a link's counters show, but the drill subtracted the headers and ignored the replies.
It also exempted a volume from the stall bound during a second failure until the first had *ended*, which a lost
server never does, even after its copies were rebuilt.

**Fix.** Both kinds of counter include headers and both directions. A failure counts as healed once every volume is
healthy, at least 5 s after it began. The figures of earlier runs count payload only.

**Tests.** `test_socket_counters_attribute_bytes_to_links`, `test_failure_after_a_rebuild_is_not_exempt` and
`test_router_counts_headers_and_replies`.

**Second fix.** The status samples have no volume's own state, so a healed volume stayed exempt while another was degraded.
Between the first fault and the last, the drill now lists the volumes every second, and each exemption depends on that
volume alone. A sample must end before the second fault: one that only began before it could show a later heal. Test:
`test_exemption_of_a_volume_ends_with_its_own_heal`, which now supplies such a sample. Without one, nothing shows a heal.
