pkg_check_modules(clip_ffmpeg REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
add_component_test(stages tracksplit_video_coding tracksplit_stage tracksplit_launcher tracksplit_client
                   tracksplit_merge tracksplit_translation tracksplit_test_clip PkgConfig::clip_ffmpeg)
add_dependencies(stages_test stage_programs tracksplit)
target_compile_definitions(stages_test PRIVATE STAGE_PROGRAM_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}"
                                                    EXAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/deploy/examples"
                                                    DATA_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/media/data")
