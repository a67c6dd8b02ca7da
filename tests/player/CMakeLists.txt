add_test(NAME player.units COMMAND node --test ${CMAKE_CURRENT_SOURCE_DIR}/stream_client_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/delay_controller_test.mjs
                                   ${CMAKE_CURRENT_SOURCE_DIR}/segment_prefetcher_test.mjs)

# Sync is observed in real time, so these run like the scenarios: in the release build, on reserved cores.
foreach(browser chromium firefox)
  foreach(name faults encoders)
    add_test(NAME player.${browser}.${name} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/browser_test.py
                                                    $<TARGET_FILE:tracksplit> ${browser} -k test_${name})
    set_tests_properties(player.${browser}.${name} PROPERTIES LABELS fault_scenario PROCESSORS 4 TIMEOUT 300
                         ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tools/player_bench)
  endforeach()
endforeach()
