find_package(absl REQUIRED)
add_component(etcd buddy_control absl::strings OpenSSL::SSL)
