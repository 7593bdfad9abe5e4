add_component(cli buddy_tools buddy_simulator)

add_executable(buddy main.cpp)
target_compile_definitions(buddy PRIVATE BUDDY_VERSION="${PROJECT_VERSION}")
# Commands register themselves, so nothing refers to their object files.
target_link_libraries(buddy PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,buddy_cli>")
target_link_options(buddy PRIVATE LINKER:--gc-sections)
