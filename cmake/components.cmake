# add_component(NAME [DEPENDENCY...]) builds the current directory as the library buddy_NAME, and
# its *_test.cpp files as the executable NAME_test. Each *_fuzzer.cpp is a libFuzzer target, and
# main.cpp is left to the caller. Tests also link the simulator, which supplies their runtime.
function(add_component name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cpp$")
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzzer|/main)\\.cpp$")

  add_library(buddy_${name} STATIC ${sources})
  set_target_properties(buddy_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(buddy_${name} PUBLIC ${ARGN})

  if(BUDDY_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE buddy_${name} buddy_simulator GTest::gmock_main)
    add_dependencies(unit_tests ${name}_test)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         PROPERTIES LABELS ${name})
  endif()

  file(GLOB_RECURSE fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cpp)
  foreach(source ${fuzzer_sources})
    cmake_path(GET source STEM fuzzer)
    if(BUDDY_FUZZ)
      add_executable(${fuzzer} ${source})
      target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
    elseif(BUDDY_BUILD_TESTS)
      # Only compiled, so that it keeps up with the code under test.
      add_library(${fuzzer} OBJECT ${source})
      # For fuzzer/FuzzedDataProvider.h.
      target_compile_options(${fuzzer} PRIVATE -idirafter/usr/lib/llvm-22/lib/clang/22/include)
      add_dependencies(unit_tests ${fuzzer})
    else()
      continue()
    endif()
    target_link_libraries(${fuzzer} PRIVATE buddy_${name} buddy_simulator)
  endforeach()
endfunction()

# Compiles the current directory's .proto files into `target`. src/rpc/control.proto is imported as
# "rpc/control.proto" and included as "rpc/control.pb.h".
function(add_protobuf_sources target)
  file(GLOB definitions CONFIGURE_DEPENDS *.proto)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  foreach(definition ${definitions})
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${definition})
    string(REGEX REPLACE "\\.proto$" "" stem ${output_directory}/${stem})
    add_custom_command(
      OUTPUT ${stem}.pb.cc ${stem}.pb.h
      COMMAND protobuf::protoc --cpp_out=${output_directory} -I${PROJECT_SOURCE_DIR}/src
              ${definition}
      DEPENDS ${definition})
    target_sources(${target} PRIVATE ${stem}.pb.cc ${stem}.pb.h)
  endforeach()
  target_include_directories(${target} SYSTEM PUBLIC ${output_directory})
endfunction()

# add_program(NAME COMMAND_LIBRARY) builds an executable whose commands are in COMMAND_LIBRARY.
function(add_program name command_library)
  add_executable(${name})
  # Commands register themselves, so nothing refers to their object files.
  target_link_libraries(${name} PRIVATE buddy_main "$<LINK_LIBRARY:WHOLE_ARCHIVE,${command_library}>")
  target_link_options(${name} PRIVATE LINKER:--gc-sections)
endfunction()
