add_component(cli buddy_admin buddy_bench buddy_command_line buddy_daemon)
add_program(buddy buddy_cli)

set(manual_directory ${PROJECT_BINARY_DIR}/manual)
add_custom_command(TARGET buddy POST_BUILD
                   COMMAND buddy manual ${manual_directory}
                   COMMAND buddy completion bash > ${manual_directory}/buddy.bash)
install(DIRECTORY ${manual_directory}/ DESTINATION share/man/man1 FILES_MATCHING PATTERN *.1)
install(FILES ${manual_directory}/buddy.bash DESTINATION share/bash-completion/completions)

# `buddy drill` finds its Python package under share/buddy, in the build tree as when installed.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/share)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/python ${PROJECT_BINARY_DIR}/share/buddy SYMBOLIC)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/buddy_drill ${PROJECT_SOURCE_DIR}/scenarios
        DESTINATION share/buddy PATTERN __pycache__ EXCLUDE)
