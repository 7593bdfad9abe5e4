# `--force=` with an empty value forced

**Found by** the model that tested the operator's tools. `volume delete disk --force=$UNSET` deleted a volume under
its writer.

**Cause.** CLI11 takes `--name=` for `--name`. That sets a flag, and makes an option take the next argument.

**Fix.** Every such argument is a usage error.

**Test.** `tests/test_scripted_commands.py::test_force_without_a_true_value_keeps_an_attached_volume`.
