# The libraries of these sources depend on the server, the controller and etcd.
set(sources
    admin/cluster_settings.cpp control/state/settings.cpp daemon/background_process.cpp
    daemon/daemon_config.cpp daemon/daemon_loop.cpp daemon/gateway_daemon.cpp
    daemon/gateway_loops.cpp daemon/http/http_server.cpp daemon/http/metrics_endpoint.cpp
    daemon/loop_thread.cpp etcd/launcher/tls_files.cpp)
list(TRANSFORM sources PREPEND ${PROJECT_SOURCE_DIR}/src/)
add_executable(buddy-gateway gateway_main.cpp ${sources})
target_link_libraries(buddy-gateway PRIVATE buddy_config buddy_frontend)
