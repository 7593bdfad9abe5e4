add_component(heal buddy_bench buddy_simulator)
