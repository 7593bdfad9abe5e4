add_component(admin buddy_config buddy_control)
