add_component(common fmt::fmt Boost::headers Threads::Threads xxhash)
target_include_directories(buddy_common PUBLIC ${PROJECT_SOURCE_DIR}/src)
set_source_files_properties(version.cpp PROPERTIES
                            COMPILE_DEFINITIONS BUDDY_VERSION="${PROJECT_VERSION}")
