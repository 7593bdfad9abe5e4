add_component(client buddy_rpc)
