add_component_test(real_media tracksplit_faults tracksplit_client tracksplit_merge tracksplit_test_clip
                   PROPERTIES PROCESSORS 4 LABELS fault_scenario)
add_dependencies(real_media_test tracksplit stage_programs)
target_link_libraries(real_media_test PRIVATE absl::strings)
target_compile_definitions(real_media_test PRIVATE DATA_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/media/data")
