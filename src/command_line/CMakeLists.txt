add_component(command_line buddy_common)

add_library(buddy_main OBJECT main.cpp)
target_link_libraries(buddy_main PUBLIC buddy_command_line)
target_compile_definitions(buddy_main PRIVATE BUDDY_VERSION="${PROJECT_VERSION}")
