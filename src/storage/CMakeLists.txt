find_package(absl REQUIRED)
add_component(storage buddy_attachment buddy_runtime)
target_link_libraries(buddy_storage PUBLIC absl::btree absl::flat_hash_map)

add_executable(store_benchmark EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/benchmarks/store_benchmark.cpp)
target_link_libraries(store_benchmark PRIVATE buddy_storage)

add_executable(large_store_benchmark EXCLUDE_FROM_ALL
               ${PROJECT_SOURCE_DIR}/benchmarks/large_store/main.cpp)
target_link_libraries(large_store_benchmark PRIVATE buddy_storage)
