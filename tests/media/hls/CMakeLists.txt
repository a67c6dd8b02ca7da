pkg_check_modules(clip_ffmpeg REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
add_component_test(hls tracksplit_edge tracksplit_hls tracksplit_simulation tracksplit_stage PkgConfig::clip_ffmpeg)
target_sources(hls_test PRIVATE ../stages/clip.cpp)
add_dependencies(hls_test stage_programs)
target_compile_definitions(hls_test PRIVATE STAGE_PROGRAM_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")

foreach(name cache cdn silent_edge full_edge browser page_frames page_hls fallback privacy)
  add_test(NAME hls.playback.${name}
           COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/playback_test.py $<TARGET_FILE:tracksplit> -k test_${name})
  set_tests_properties(hls.playback.${name} PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 600
                       ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tools/player_bench)
endforeach()

foreach(name cues_of_the_api id3 overlay thumbnail operator)
  add_test(NAME hls.http_port.${name}
           COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/http_port_test.py $<TARGET_FILE:tracksplit> -k test_${name})
  set_tests_properties(hls.http_port.${name} PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 300
                       ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tools/player_bench)
endforeach()
