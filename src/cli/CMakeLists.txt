add_component(cli buddy_tools buddy_simulator)
