# Fetches hls.js with npm and sets hls_js_path. To build without network access, point TRACKSPLIT_HLS_JS_ARCHIVE
# at a copy of the archive.
set(hls_js_version 1.7.5)
set(hls_js_hash abcddc768851c45d70afb3edade9b3e5a2307e2d8380232446b0d51073e1a14e)
set(hls_js_path ${CMAKE_CURRENT_BINARY_DIR}/package/dist/hls.min.js)
set(TRACKSPLIT_HLS_JS_ARCHIVE "" CACHE FILEPATH "A local copy of the npm package of hls.js")

set(archive ${TRACKSPLIT_HLS_JS_ARCHIVE})
if(NOT archive)
  set(archive ${CMAKE_CURRENT_BINARY_DIR}/hls.js-${hls_js_version}.tgz)
  if(NOT EXISTS ${archive})
    execute_process(COMMAND npm pack --loglevel=error hls.js@${hls_js_version}
                    WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} OUTPUT_QUIET COMMAND_ERROR_IS_FATAL ANY)
  endif()
endif()
file(SHA256 ${archive} hash)
if(NOT hash STREQUAL hls_js_hash)
  message(FATAL_ERROR "${archive} has SHA-256 ${hash}, expected ${hls_js_hash}")
endif()
file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR}
     PATTERNS package/dist/hls.min.js package/LICENSE)
include(GNUInstallDirs)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/package/LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME LICENSE.hls.js)
