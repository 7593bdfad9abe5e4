add_component(health buddy_runtime)
