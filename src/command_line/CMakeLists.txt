add_component(command_line buddy_common)

add_library(buddy_main OBJECT main.cpp)
target_link_libraries(buddy_main PUBLIC buddy_command_line buddy_runtime)
