add_component(cli buddy_admin buddy_bench buddy_command_line buddy_daemon)
add_program(buddy buddy_cli)

# `buddy drill` finds its Python package under share/buddy, in the build tree as when installed.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/share)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/python ${PROJECT_BINARY_DIR}/share/buddy SYMBOLIC)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/buddy_drill ${PROJECT_SOURCE_DIR}/scenarios
        DESTINATION share/buddy PATTERN __pycache__ EXCLUDE)
