add_component(test_clip tracksplit_core)
target_include_directories(tracksplit_test_clip PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(tracksplit_test_clip PUBLIC BOOST_PROCESS_USE_STD_FS)

# ffmpeg has no sanitizer runtime.
add_library(srt_linger_shim MODULE shim/srt_linger.cpp)
target_compile_options(srt_linger_shim PRIVATE -fno-sanitize=all)
target_link_options(srt_linger_shim PRIVATE -fno-sanitize=all)
add_dependencies(tracksplit_test_clip srt_linger_shim)
target_compile_definitions(tracksplit_test_clip PUBLIC SRT_LINGER_SHIM="$<TARGET_FILE:srt_linger_shim>")
