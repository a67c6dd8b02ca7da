# The installed libraries of a sanitizer build do not link into an ordinary program.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES sanitize)
  add_test(NAME install.package COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/package_test.sh ${PROJECT_BINARY_DIR})
  set_tests_properties(install.package PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 600)
endif()
