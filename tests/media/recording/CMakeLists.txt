pkg_check_modules(clip_ffmpeg REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
add_component_test(recording tracksplit_recording tracksplit_simulation tracksplit_stage PkgConfig::clip_ffmpeg)
target_sources(recording_test PRIVATE ../stages/clip.cpp)
target_compile_definitions(recording_test PRIVATE STAGE_PROGRAM_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")

# s3_test.sh runs the test of S3.
foreach(name faults takeovers lost_log load privacy private_audio delay access push fence)
  add_test(NAME recording.end_to_end.${name}
           COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/export_test.py $<TARGET_FILE:tracksplit> -k test_${name})
  set_tests_properties(recording.end_to_end.${name} PROPERTIES LABELS fault_scenario PROCESSORS 4 TIMEOUT 300
                       ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tools/player_bench)
endforeach()

foreach(fault kill pause)
  add_test(NAME recording.benchmark.${fault}
           COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tools/player_bench/measure_recording.py $<TARGET_FILE:tracksplit>
                   --fault=${fault} --channel-count=12 --cue-channel-count=12 --language-count=3 --video-kbps=300
                   --duration-s=24)
  set_tests_properties(recording.benchmark.${fault} PROPERTIES LABELS "fault_scenario;extended" PROCESSORS 4 TIMEOUT 300)
endforeach()
add_test(NAME recording.checker COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/recording_checker_test.py)
set_tests_properties(recording.checker PROPERTIES
                     ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tools/player_bench)

add_executable(make_recording_history history/main.cpp)
target_link_libraries(make_recording_history PRIVATE tracksplit_recording)
foreach(browser chromium firefox)
  add_test(NAME recording.rewind.${browser}
           COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/rewind_test.py $<TARGET_FILE:tracksplit> ${browser})
  set_tests_properties(recording.rewind.${browser} PROPERTIES LABELS fault_scenario PROCESSORS 4 TIMEOUT 300
                       ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tools/player_bench)
endforeach()
set_property(TEST recording.rewind.firefox recording.end_to_end.push recording.end_to_end.takeovers
             recording.end_to_end.lost_log recording.end_to_end.load recording.end_to_end.privacy
             recording.end_to_end.private_audio recording.end_to_end.delay recording.end_to_end.fence
             APPEND PROPERTY LABELS extended)
