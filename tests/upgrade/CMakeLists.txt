file(GLOB archives CONFIGURE_DEPENDS data/*.tar.xz)
foreach(archive IN LISTS archives)
  string(REGEX REPLACE ".*/(.*)\\.tar\\.xz" "\\1" release ${archive})
  # Debian's interpreter, because another one on PATH would lack python3-wsproto.
  add_test(NAME upgrade.${release}
           COMMAND ${PROJECT_SOURCE_DIR}/scripts/isolate.sh /usr/bin/python3 -B
                   ${CMAKE_CURRENT_SOURCE_DIR}/open_release_data.py $<TARGET_FILE:tracksplit> ${archive})
  # The data names the nodes' ports, which are the same for all releases, and which another test's launcher can choose.
  set_tests_properties(upgrade.${release} PROPERTIES LABELS cluster PROCESSORS 2 RESOURCE_LOCK upgrade_ports TIMEOUT 600
                       ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tests/audit)
endforeach()
