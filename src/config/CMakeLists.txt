add_component(config buddy_client)
