add_component(storage buddy_runtime)
