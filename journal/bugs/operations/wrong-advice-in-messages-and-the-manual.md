# Messages and the manual gave advice that did not work

**Found by** the model that installed and operated the store from its manual alone.

| how it showed | cause | fix |
| --- | --- | --- |
| After the runbook's "Replace a disk", the server exited with `Permission denied` | A new file system belongs to root, and the steps did not create the data directory | The step names the command. "Add a server" had the same gap |
| The example of a restore failed with two gateways | It lacked `--gateway` | Added |
| `block_resize disk 20G` failed with "Cannot find device" | The human monitor takes no node name | The manual gives the QMP command |
| About 20 links of the installed manual were dead | They name files outside `docs/` | The package installs those files, and the journal, beside the manual |
| A second QEMU was told to read `VOLUME+ro`, which a default gateway refuses | The message predates keys without self-attach | It advises a `--read-only` attachment. The refusal of a 17th attachment now names the condition |
| An invalid attachment name was refused with the rule for a gateway's name | The general parser of names ran first | `--name` uses the attachment's rule |
| An unknown key in `[[gateway]]` was answered with a list that had the removed keys | Every key that the parser looks for counts as known | A removed key is registered only if it is present |
| The API told its caller to "pass --gateway" | The leader's message was written for the command line | It names the field too |
| The changelog omitted two changes of `allow-handover` in 0.4.0 | | Added |

**Rejected.** Replacing the links with plain paths would have removed them from the source tree's manual too.

**Cost.** The package has about 3 MB more text.

**Tests.** `tests/test_advice.py`. It takes the two examples from the manual's text. The runbook's step has no test, and was followed
once with an unprivileged user.
