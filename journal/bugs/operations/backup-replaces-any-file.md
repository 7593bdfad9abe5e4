# `control backup` replaced any file

**Found by** the model that deployed the package. `buddy control backup credentials/cluster.key` succeeded, and destroyed the key.

**Cause.** The check for another cluster's backup passed if the existing file did not parse, so also for a damaged backup.

**Fix.** The command replaces only an empty file, or an intact backup of the same cluster.

**The same mistake elsewhere.** `bench --output` and `--history` truncated any file, and now replace only their own format. `buddy init`
replaced a foreign `servers.txt` or `prometheus_targets.json` in a directory without credentials. `key create` and `drill run` already refused.

**Cost.** A periodic backup fails until someone moves its damaged predecessor away.

**Tests.** `test_command_replaces_only_its_own_output` and `test_init_keeps_a_foreign_file_with_the_name_of_a_generated_one`.
