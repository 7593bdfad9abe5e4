add_component(frontend buddy_client)
