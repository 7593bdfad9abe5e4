find_package(absl REQUIRED)
add_component(api buddy_admin absl::strings OpenSSL::SSL)

# The OpenAPI description is compiled into the executable.
file(READ openapi.json openapi_text)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS openapi.json)
configure_file(openapi_text.h.in ${PROJECT_BINARY_DIR}/generated/api/openapi_text.h @ONLY)
install(FILES openapi.json DESTINATION share/buddy)
