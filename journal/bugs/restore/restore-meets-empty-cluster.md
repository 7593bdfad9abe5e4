# A restore failed after a normal start of a controller, and a new volume took an old name

**Found by** the model that read the project's history. A controller that started without `--restore` created an empty
cluster, after which `control restore` was refused. A volume that was created before all servers had reported could
take the name of a written one.

**Cause.** Only a log without a cluster accepted a backup, and nothing kept an unreported name free.

**Fix.** A backup replaces a cluster that no server has joined. Servers with a store never join it, because it has
another identifier. No volume is created until `control confirm`.

**Tests.** `tests/test_restore.py::test_backup_replaces_the_empty_cluster_of_a_controller_without_restore_mode` and
`tests/test_sole_survivor.py::test_unreported_volume_keeps_its_name_and_identifier`.
