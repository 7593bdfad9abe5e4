# libbuddy.so, the public client library. It contains the internal libraries and exports only the
# API of include/buddy. Applications use find_package(Buddy) and link Buddy::client.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

add_library(buddy_public SHARED client_thread.cpp public_client.cpp)
set(export_map ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(
  buddy_public
  PROPERTIES OUTPUT_NAME buddy
             EXPORT_NAME client
             VERSION ${PROJECT_VERSION}
             SOVERSION ${PROJECT_VERSION_MAJOR}
             LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
             LINK_DEPENDS ${export_map})
target_compile_features(buddy_public PUBLIC cxx_std_20)
target_include_directories(buddy_public PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                               $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(buddy_public PRIVATE buddy_admin)
target_link_options(buddy_public PRIVATE LINKER:--as-needed LINKER:--version-script=${export_map})

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Buddy)
write_basic_package_version_file(BuddyConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS buddy_public EXPORT Buddy)
install(EXPORT Buddy FILE BuddyConfig.cmake NAMESPACE Buddy:: DESTINATION ${package_directory})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/BuddyConfigVersion.cmake DESTINATION ${package_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/buddy TYPE INCLUDE)

# Keeps the examples compiling and in the compilation database.
add_library(Buddy::client ALIAS buddy_public)
add_subdirectory(${PROJECT_SOURCE_DIR}/examples ${PROJECT_BINARY_DIR}/examples)

# The end-to-end tests build these programs themselves. The target is for the compilation database.
file(GLOB_RECURSE test_program_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/*.cpp)
add_library(test_programs OBJECT EXCLUDE_FROM_ALL ${test_program_sources})
target_link_libraries(test_programs PRIVATE Buddy::client)
