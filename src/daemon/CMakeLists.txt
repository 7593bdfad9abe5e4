add_component(daemon buddy_api buddy_config buddy_etcd buddy_frontend buddy_server)

# The dashboard's files are compiled into the executable.
foreach(extension html css js)
  file(READ dashboard/dashboard.${extension} dashboard_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/dashboard.${extension})
endforeach()
configure_file(dashboard/assets.h.in ${PROJECT_BINARY_DIR}/generated/daemon/dashboard/assets.h @ONLY)
