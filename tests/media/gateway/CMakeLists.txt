add_component_test(gateway tracksplit_launcher tracksplit_gateway tracksplit_test_clip)

add_subdirectory(clip)
add_subdirectory(end_to_end)
add_subdirectory(mpegts)
target_compile_definitions(gateway_test PRIVATE DATA_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/media/data")
