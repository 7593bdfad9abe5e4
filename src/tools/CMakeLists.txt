add_component(tools buddy_server buddy_control buddy_gateway)
target_compile_options(buddy_tools PRIVATE -ffunction-sections)

# `buddy drill` finds its Python package under share/buddy, in the build tree as when installed.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/share)
file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/drill ${PROJECT_BINARY_DIR}/share/buddy SYMBOLIC)
install(DIRECTORY drill/buddy_drill ${PROJECT_SOURCE_DIR}/scenarios DESTINATION share/buddy
        PATTERN __pycache__ EXCLUDE)

# The dashboard's files are compiled into the executable.
foreach(extension html css js)
  file(READ dashboard/dashboard.${extension} dashboard_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/dashboard.${extension})
endforeach()
configure_file(dashboard/assets.h.in ${PROJECT_BINARY_DIR}/generated/tools/dashboard/assets.h @ONLY)
