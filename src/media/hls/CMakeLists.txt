add_component(hls tracksplit_cmaf tracksplit_http tracksplit_scte35 tracksplit_security tracksplit_thumbnail)

set(player_directory ${PROJECT_SOURCE_DIR}/web/player)
include(${player_directory}/fetch_hls_js.cmake)
file(GLOB player_scripts CONFIGURE_DEPENDS ${player_directory}/*.js)
embed_files(tracksplit_hls ${player_directory}/index.html)
embed_file_table(tracksplit_hls player_scripts ${player_scripts} ${hls_js_path})
