# The simulators. They are the executable buddy-simulator, so that no daemon contains them.
foreach(component checkers simulator fleet heal commands)
  add_subdirectory(${component})
endforeach()

# The product as the next release, for the tests of upgrades. This object replaces the library's.
add_program(buddy-next buddy_cli)
target_sources(buddy-next PRIVATE ${PROJECT_SOURCE_DIR}/src/common/version.cpp)
target_compile_definitions(buddy-next PRIVATE BUDDY_VERSION="${PROJECT_VERSION}-next"
                                              BUDDY_CLUSTER_VERSIONS=kTestReleaseVersions)

# The gateway alone, for ThreadSanitizer.
add_subdirectory(gateway)
