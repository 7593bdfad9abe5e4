add_component(fleet buddy_simulator)
