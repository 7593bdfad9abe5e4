add_component(gateway buddy_client)
