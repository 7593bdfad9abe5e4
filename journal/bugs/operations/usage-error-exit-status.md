# Some usage errors exit with 1

**Found by** the model that tested the operator's tools.

**Symptom.** `budget set`, `control confirm-names`, `vouch --clear-report --force` and `settings set x` exit with 1 instead of 2.

**Cause.** Only the parser's errors get the status 2. These commands check their arguments when they run.

**Fix.** Commands check their arguments in `Command::check_arguments`, before they read a configuration or connect. Its errors give the status 2.

**Test.** `test_invalid_combination_of_arguments_exits_with_2`.
