# Every gateway is called "buddy"

A model that reviewed the status found that `volume show` names each gateway by its program.

**Cause.** The client's description had only the process and the host.

**Fix.** It begins with the gateway's configured name. It still does not name the NBD client.

**Tests.** `test_holder_has_the_name_of_its_gateway`.
