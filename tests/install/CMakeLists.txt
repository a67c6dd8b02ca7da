# The installed libraries of a sanitizer build do not link into an ordinary program.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES sanitize)
  add_test(NAME install.package COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/package_test.sh ${PROJECT_BINARY_DIR})
  set_tests_properties(install.package PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 600)
  add_test(NAME install.hosts COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/hosts_test.sh ${PROJECT_BINARY_DIR})
  set_tests_properties(install.hosts PROPERTIES LABELS fault_scenario PROCESSORS 4 SKIP_RETURN_CODE 77 TIMEOUT 300)
endif()
