# Builds every source file of the current directory as tracksplit_<name>; further arguments are its dependencies.
function(add_component name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  if(sources)
    add_library(tracksplit_${name} STATIC ${sources})
    target_link_libraries(tracksplit_${name} PUBLIC ${ARGN})
  else()
    add_library(tracksplit_${name} INTERFACE)
    target_link_libraries(tracksplit_${name} INTERFACE ${ARGN})
  endif()
endfunction()

set(TRACKSPLIT_EXCLUDED_TESTS "" CACHE STRING "Components whose tests are built only on request, and are not run")

# Builds every source file of the current directory as the GoogleTest program <name>_test. Further arguments
# are its dependencies, then optionally PROPERTIES and CTest properties.
function(add_component_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" "" PROPERTIES)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${test_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  if(name IN_LIST TRACKSPLIT_EXCLUDED_TESTS)
    set_target_properties(${name}_test PROPERTIES EXCLUDE_FROM_ALL ON)
    return()
  endif()
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                       PROPERTIES TIMEOUT 600 ${test_PROPERTIES})
endfunction()
