add_component_test(whip tracksplit_whip tracksplit_test_clip)
add_test(NAME whip.encoder_scaler COMMAND node --test ${CMAKE_CURRENT_SOURCE_DIR}/encoder_scaler_test.mjs)

# Debian's ffmpeg has no WHIP muxer: micromamba create -p DIRECTORY -c conda-forge 'ffmpeg>=8'
set(TRACKSPLIT_WHIP_FFMPEG "" CACHE FILEPATH "ffmpeg 8 or later, which enables further tests of WHIP")
set(names brief_show killed_ingest killed_distant_ingest frozen_ingest drained_ingest changed_address refusal
          token_over_https ice_restart slow_link long_page_show page_with_loss vp8)
if(TRACKSPLIT_WHIP_FFMPEG)
  list(APPEND names long_ffmpeg_show ffmpeg_as_dtls_client ffmpeg_with_loss)
endif()
foreach(name IN LISTS names)
  add_test(NAME whip.end_to_end.${name}
           COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/end_to_end_test.py $<TARGET_FILE:tracksplit> -k test_${name})
  set_tests_properties(whip.end_to_end.${name} PROPERTIES LABELS "fault_scenario;extended" PROCESSORS 4 TIMEOUT 900
    ENVIRONMENT "PYTHONPATH=${PROJECT_SOURCE_DIR}/tools/player_bench;WHIP_FFMPEG=${TRACKSPLIT_WHIP_FFMPEG}")
endforeach()
add_test(NAME whip.host_show COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/host_show_test.py $<TARGET_FILE:tracksplit>)
set_tests_properties(whip.host_show PROPERTIES LABELS "fault_scenario;extended" PROCESSORS 4 TIMEOUT 600
                     ENVIRONMENT "PYTHONPATH=${PROJECT_SOURCE_DIR}/tools/player_bench")
set_tests_properties(whip.end_to_end.brief_show PROPERTIES LABELS fault_scenario TIMEOUT 300)
