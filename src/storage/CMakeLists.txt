find_package(absl REQUIRED)
add_component(storage buddy_runtime)
target_link_libraries(buddy_storage PRIVATE absl::btree)
