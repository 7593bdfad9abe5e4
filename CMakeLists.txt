cmake_minimum_required(VERSION 3.25)
project(buddy VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

option(BUDDY_BUILD_TESTS "Build the unit tests" OFF)
option(BUDDY_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    -fno-semantic-interposition)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports false positives for these inside libstdc++.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
endif()
if(BUDDY_SANITIZE)
  add_compile_options(-fsanitize=address,undefined -fno-sanitize-recover=all)
  add_link_options(-fsanitize=address,undefined)
endif()

find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Protobuf REQUIRED)
find_package(Threads REQUIRED)
if(BUDDY_BUILD_TESTS)
  find_package(GTest REQUIRED)
  enable_testing()
endif()

include(cmake/components.cmake)
foreach(component common runtime rpc storage replication server control client gateway simulator
                  tools libbuddy cli)
  add_subdirectory(src/${component})
endforeach()
add_subdirectory(packaging)
