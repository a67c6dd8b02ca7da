# Fetches hls.js and sets hls_js_path.
include(${PROJECT_SOURCE_DIR}/cmake/npm_package.cmake)
extract_npm_package(hls.js 1.7.5 abcddc768851c45d70afb3edade9b3e5a2307e2d8380232446b0d51073e1a14e
  TRACKSPLIT_HLS_JS_ARCHIVE package/dist/hls.min.js package/LICENSE)
set(hls_js_path ${CMAKE_CURRENT_BINARY_DIR}/package/dist/hls.min.js)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/package/LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME LICENSE.hls.js)
