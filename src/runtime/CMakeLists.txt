find_package(spdlog REQUIRED)
add_component(runtime buddy_common uring spdlog::spdlog)
