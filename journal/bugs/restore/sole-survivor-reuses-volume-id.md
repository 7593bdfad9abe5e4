# A volume took an existing identifier after `--sole-survivor`

**Found by** the model that tested the operator's tools. The survivor's log lacked a volume whose servers were down.
A new volume got its identifier, so a guest read the new volume's data, and a restore deleted the old one.

**Cause.** Unlike a restore, the continued log skipped no identifiers.

**Fix.** It [is now a restore](sole-survivor-promotes-stale-copy.md). A backup that is taken before all servers have
reported also keeps the identifiers that the first restore had not heard of, which used to count as deleted.

**Test.** `tests/test_sole_survivor.py::test_unreported_volume_keeps_its_name_and_identifier`.
