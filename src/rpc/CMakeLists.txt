add_component(rpc buddy_runtime OpenSSL::Crypto protobuf::libprotobuf)
add_protobuf_sources(buddy_rpc)
