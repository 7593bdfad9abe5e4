add_component(common fmt::fmt Boost::headers Threads::Threads xxhash)
target_include_directories(buddy_common PUBLIC ${PROJECT_SOURCE_DIR}/src)
set_property(SOURCE version.cpp PROPERTY COMPILE_DEFINITIONS
             BUDDY_VERSION="${PROJECT_VERSION}" BUDDY_CLUSTER_VERSIONS=kReleaseVersions)
