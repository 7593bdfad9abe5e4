# Every configuration declares it, so that clang-tidy finds its compile command.
add_library(gateway_main OBJECT EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(gateway_main PUBLIC buddy_config buddy_frontend)
if(NOT BUDDY_SANITIZE_THREADS)
  return()
endif()

# The libraries of these sources depend on the server, the controller and etcd.
set(sources
    admin/cluster_settings.cpp api/http_request_parser.cpp
    control/state/settings.cpp daemon/background_process.cpp
    daemon/daemon_config.cpp daemon/daemon_loop.cpp daemon/gateway_daemon.cpp
    daemon/former_sessions.cpp daemon/gateway_loops.cpp daemon/gateway_upgrade.cpp
    daemon/gateway_predecessor.cpp daemon/gateway_replacement.cpp daemon/replacement_channel.cpp
    daemon/http/http_server.cpp
    daemon/http/metrics_endpoint.cpp daemon/loop_thread.cpp etcd/launcher/tls_files.cpp)
list(TRANSFORM sources PREPEND ${PROJECT_SOURCE_DIR}/src/)
add_executable(buddy-gateway ${sources})
target_link_libraries(buddy-gateway PRIVATE gateway_main)
