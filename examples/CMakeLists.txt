cmake_minimum_required(VERSION 3.25)
project(buddy_examples LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(Buddy 0.2 REQUIRED)
endif()

foreach(example write_and_read copy_file)
  add_executable(${example} ${example}.cpp)
  target_link_libraries(${example} PRIVATE Buddy::client)
endforeach()
