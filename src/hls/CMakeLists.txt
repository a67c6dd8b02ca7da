add_component(hls tracksplit_aac tracksplit_h264 tracksplit_http)

# Loaded on demand, so that only an edge that serves HLS maps libavformat and its many dependencies.
pkg_check_modules(muxer_ffmpeg REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
add_library(tracksplit_cmaf MODULE module/libavformat_muxer.cpp)
target_include_directories(tracksplit_cmaf PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(tracksplit_cmaf PRIVATE PkgConfig::muxer_ffmpeg)
add_dependencies(tracksplit_hls tracksplit_cmaf)
install(TARGETS tracksplit_cmaf DESTINATION ${CMAKE_INSTALL_LIBDIR}/tracksplit)

set(player_directory ${PROJECT_SOURCE_DIR}/web/player)
include(${player_directory}/fetch_hls_js.cmake)
embed_files(tracksplit_hls ${player_directory}/index.html ${player_directory}/player.js
            ${player_directory}/tracksplit_player.js ${hls_js_path})
