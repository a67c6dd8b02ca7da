# Fetches version `version` of the npm package `name`, checks its SHA-256, and extracts the further arguments, which are
# paths in the archive, into the current binary directory. To build without network access, point the cache variable that
# `archive_variable` names at a copy of the archive.
function(extract_npm_package name version expected_hash archive_variable)
  set(${archive_variable} "" CACHE FILEPATH "A local copy of the npm package ${name}")
  set(archive ${${archive_variable}})
  if(NOT archive)
    string(REGEX REPLACE "^@(.*)/" "\\1-" file_name ${name}-${version}.tgz)
    set(archive ${CMAKE_CURRENT_BINARY_DIR}/${file_name})
    if(NOT EXISTS ${archive})
      execute_process(COMMAND npm pack --loglevel=error ${name}@${version}
                      WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} OUTPUT_QUIET COMMAND_ERROR_IS_FATAL ANY)
    endif()
  endif()
  file(SHA256 ${archive} hash)
  if(NOT hash STREQUAL expected_hash)
    message(FATAL_ERROR "${archive} has SHA-256 ${hash}, expected ${expected_hash}")
  endif()
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR} PATTERNS ${ARGN})
endfunction()
