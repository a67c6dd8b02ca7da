cmake_minimum_required(VERSION 3.25)
project(tracksplit VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION VERSION_GREATER_EQUAL 13)
  # CI does not run these compilers, so their warnings must not stop a user's build. The first three have false
  # positives, and the replacements of deprecated library functions do not exist on Debian 12.
  add_compile_options(-Wno-dangling-pointer -Wno-dangling-reference -Wno-maybe-uninitialized
                      -Wno-deprecated-declarations)
else()
  add_compile_options(-Werror)
endif()

include(CTest)
include(GNUInstallDirs)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

file(GLOB component_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt src/*/*/CMakeLists.txt tools/*/CMakeLists.txt)
if(BUILD_TESTING)
  set(test_patterns . base channel adapters media roles app)
  list(TRANSFORM test_patterns REPLACE ".+" "tests/\\0/*/CMakeLists.txt")
  file(GLOB test_lists CONFIGURE_DEPENDS ${test_patterns})
endif()
foreach(list_file IN LISTS component_lists test_lists)
  cmake_path(GET list_file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()

include(cmake/install.cmake)
