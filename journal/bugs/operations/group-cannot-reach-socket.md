# `socket_group_access` had no effect in a directory that the gateway created

**Found by** the model that tested the contracts. A user of the gateway's group could not connect to the default
socket without the systemd unit.

**Cause.** The directory always got the mode 0700.

**Fix.** With that setting, a new directory gets 0710.

**Test.** `tests/test_socket_group.py`.
