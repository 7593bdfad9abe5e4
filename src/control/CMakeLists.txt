add_component(control buddy_rpc OpenSSL::SSL)
add_protobuf_sources(buddy_control)
