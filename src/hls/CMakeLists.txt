add_component(hls tracksplit_cmaf tracksplit_http)

set(player_directory ${PROJECT_SOURCE_DIR}/web/player)
include(${player_directory}/fetch_hls_js.cmake)
embed_files(tracksplit_hls ${player_directory}/index.html ${player_directory}/player.js
            ${player_directory}/tracksplit_player.js ${hls_js_path})
