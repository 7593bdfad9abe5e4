add_component(tools buddy_client)
