add_component(control buddy_rpc OpenSSL::SSL)
