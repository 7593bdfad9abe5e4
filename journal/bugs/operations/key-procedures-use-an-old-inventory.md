# The key procedures use an outdated inventory

**Found by** the model that tested the operator's tools. The tests are in `tests/test_key_procedures.py`, and each failed on 22e8773c.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a leak, `key rotate` made the leaked secret the cluster key | It only finished an earlier rotation, whose new secret was in the leaked file | A rotation records the last revocation of a server's or an administrator's key at its start. If there is a later one at its end, a further rotation follows | `test_rotation_after_a_leak_retires_the_secret_of_an_unfinished_rotation` |
| The next copy of the hosts' files reinstalled a revoked key | `credentials/` and `hosts/` kept it | The inventory assigns such a file to the key's successor, and `key create` and `key rotate` write it | `test_replaced_gateway_key_outlasts_the_next_copy_of_the_hosts_files` |
| A waiting rotation overwrote a replaced key with the revoked one | Its last step used the inventory of its first | It collects the keys again | `test_waiting_rotation_keeps_a_key_that_was_replaced_meanwhile` |
| A paused gateway was locked out, and not named | The requested handshake closed its connection, and only open ones counted | Each key's last observed state counts | `test_rotation_names_a_gateway_that_pauses` |

**Regression.** The first version also applied `--force` to the further rotation, which disconnected every server. The model that tested the fix found it
(`test_forced_rotation_disconnects_no_host_that_has_got_its_files`).

It also waited for the closed connection of an API's idle caller, which an existing test showed. Only keys that can use volumes are now awaited.

**Rejected.** Following every resumed rotation with another would never end on real hosts, where each rotation takes two runs. The revoked key's own file
would show whether it had the new secret, but operators delete such files.

**Cost.** After a leak during a rotation, the operator copies the hosts' files once more. The finder's script expects success one run earlier, and passes with
that further copy. A short-lived program that connects with an old file during the wait makes that run fail with its name.

**Left.** An administrator cannot revoke the key in use, so the command cannot know of that leak. It says when it has finished an earlier rotation, and the
runbook then asks for another. A revocation is also missed if its name is created again with a lesser role before the rotation ends.
