# The checkers inspect the simulated cluster, which in turn runs them.
add_component(checkers buddy_simulator)
