add_component(bench buddy_client)
