add_component(etcd buddy_control OpenSSL::SSL)
