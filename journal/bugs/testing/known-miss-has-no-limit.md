# Tests of known misses could not fail

**Found by** the model that reviewed the checkers. `check_known_miss` skipped its test however far the goal was
missed.

**Cause.** It had only the goal.

**Fix.** Each call also names a ratio above which the test fails: 2 to 10, against measured ratios of 1.1 to 7.4.

**Test.** The tests that call it, in `fairness_test.cpp`, `flow_control_test.cpp` and `heal_simulation_test.cpp`.
