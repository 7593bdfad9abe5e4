# Installation rules, and the Debian package that the target `package` builds.
include(GNUInstallDirs)

install(TARGETS buddy buddy-simulator)
install(PROGRAMS buddy-rolling-restart TYPE BIN)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system FILES_MATCHING PATTERN *.service)
install(PROGRAMS systemd/buddy-mount-generator DESTINATION lib/systemd/system-generators)
install(FILES systemd/buddy.conf DESTINATION lib/sysusers.d)
install(FILES prometheus/alerts.yml topology.toml DESTINATION share/buddy)
# The manual and the targets of its links, at the same relative paths as in the source tree.
foreach(directory docs examples include journal models scenarios)
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/${directory} TYPE DOC COMPONENT manual
          USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)
endforeach()
foreach(path README.md CHANGELOG.md packaging/prometheus/alerts.yml packaging/topology.toml
             src/rpc/admin.proto src/rpc/client_messages.h)
  cmake_path(GET path PARENT_PATH directory)
  install(FILES ${PROJECT_SOURCE_DIR}/${path} DESTINATION ${CMAKE_INSTALL_DOCDIR}/${directory}
          COMPONENT manual)
endforeach()
set(driver_directory ${PROJECT_SOURCE_DIR}/integrations/openstack/buddy_openstack)
install(DIRECTORY ${driver_directory} DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)
install(PROGRAMS ${driver_directory}/nova_compute.py TYPE BIN RENAME buddy-nova-compute)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Buddy project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Network block store that keeps each volume on two servers")
set(CPACK_PACKAGE_DESCRIPTION "Storage server, controller, NBD gateway, tools and client library.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "etcd-server (>= 3.4.21), etcd-server (<< 3.6), passwd")
# The lines are for buddy-rolling-restart, examples/incremental_backup.py and docs/api.md's example.
string(JOIN ", " CPACK_DEBIAN_PACKAGE_RECOMMENDS
       python3 openssh-client
       python3-libnbd qemu-utils
       curl jq)
# For `buddy drill`. apt would install a recommended matplotlib, and a compiler, on every host.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "python3-numpy, python3-matplotlib, nftables, iproute2")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/triggers)
include(CPack)
