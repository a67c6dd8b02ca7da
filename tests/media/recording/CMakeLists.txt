pkg_check_modules(clip_ffmpeg REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
add_component_test(recording tracksplit_recording tracksplit_simulation tracksplit_stage PkgConfig::clip_ffmpeg)
target_sources(recording_test PRIVATE ../stages/clip.cpp)
target_compile_definitions(recording_test PRIVATE STAGE_PROGRAM_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")

# Debian has no S3 server: micromamba create -p DIRECTORY -c conda-forge seaweedfs
set(TRACKSPLIT_SEAWEEDFS "" CACHE FILEPATH "SeaweedFS's program weed, which enables the tests of S3")
set(names faults takeovers load privacy access push)
if(TRACKSPLIT_SEAWEEDFS)
  list(APPEND names s3)
endif()
foreach(name IN LISTS names)
  add_test(NAME recording.end_to_end.${name}
           COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/export_test.py $<TARGET_FILE:tracksplit> -k test_${name})
  set_tests_properties(recording.end_to_end.${name} PROPERTIES LABELS fault_scenario PROCESSORS 4 TIMEOUT 300
                       ENVIRONMENT SEAWEEDFS=${TRACKSPLIT_SEAWEEDFS}
                       ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tools/player_bench)
endforeach()

add_executable(make_recording_history history/main.cpp)
target_link_libraries(make_recording_history PRIVATE tracksplit_recording)
foreach(browser chromium firefox)
  add_test(NAME recording.rewind.${browser}
           COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/rewind_test.py $<TARGET_FILE:tracksplit> ${browser})
  set_tests_properties(recording.rewind.${browser} PROPERTIES LABELS fault_scenario PROCESSORS 4 TIMEOUT 300
                       ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tools/player_bench)
endforeach()
set_property(TEST recording.rewind.firefox recording.end_to_end.push recording.end_to_end.takeovers
             recording.end_to_end.load recording.end_to_end.privacy APPEND PROPERTY LABELS extended)
