add_test(NAME player.units COMMAND node --test ${CMAKE_CURRENT_SOURCE_DIR}/stream_client_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/frame_source_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/cue_dispatcher_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/delay_controller_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/playback_reporter_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/playback_steering_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/segment_prefetcher_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/hls_continuity_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/hls_source_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/hls_replays_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/media_writer_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/overlay_texts_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/tracksplit_player_test.mjs)

# Sync is observed in real time, so these run like the scenarios: in the release build, on reserved cores.
function(add_browser_tests script browser)
  foreach(name ${ARGN})
    add_test(NAME player.${browser}.${name} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${script}
                                                    $<TARGET_FILE:tracksplit> ${browser} -k test_${name})
    set_tests_properties(player.${browser}.${name} PROPERTIES LABELS fault_scenario PROCESSORS 4 TIMEOUT 300
                         SKIP_RETURN_CODE 77
                         ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tools/player_bench)
  endforeach()
endfunction()

foreach(browser chromium firefox)
  add_browser_tests(browser_test.py ${browser} faults encoders)
  add_browser_tests(weak_link_test.py ${browser} weak_link language_changes hls_language_changes)
  set(state_tests hls_dropout hls_takeover hls_end suspended_encoder second_destroy dead_edge paused_picture
                  encoder_restart)
  add_browser_tests(state_test.py ${browser} ${state_tests})
  set_property(TEST player.${browser}.hls_language_changes
               PROPERTY SKIP_REGULAR_EXPRESSION "skipped .known issue: ")
  foreach(name language_changes hls_language_changes ${state_tests})
    set_property(TEST player.${browser}.${name} APPEND PROPERTY LABELS extended)
  endforeach()
  add_browser_tests(viewer_test.py ${browser} takeover return)
endforeach()
# The short run has the same tests in Chromium.
foreach(name faults encoders weak_link takeover return)
  set_property(TEST player.firefox.${name} APPEND PROPERTY LABELS extended)
endforeach()
add_browser_tests(viewer_test.py chromium edge hls page)
add_browser_tests(cue_test.py chromium cues thousand_cues card)
add_browser_tests(cue_test.py firefox cues card)
set_property(TEST player.chromium.thousand_cues player.firefox.cues player.firefox.card APPEND PROPERTY LABELS extended)
set_property(TEST player.chromium.thousand_cues PROPERTY TIMEOUT 600)
add_browser_tests(dubbing_test.py chromium dubbing delayed_language)
set_property(TEST player.chromium.dubbing player.chromium.delayed_language APPEND PROPERTY LABELS extended)
