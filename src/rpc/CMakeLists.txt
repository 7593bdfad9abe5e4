add_component(rpc buddy_health nettle OpenSSL::Crypto protobuf::libprotobuf)
add_protobuf_sources(buddy_rpc)
