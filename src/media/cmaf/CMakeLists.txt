add_component(cmaf tracksplit_aac tracksplit_h264 tracksplit_protocol)

# Loaded on demand, so that only an edge that serves HTTP maps libavformat and its many dependencies.
pkg_check_modules(muxer_ffmpeg REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
add_library(cmaf_module MODULE module/libavformat_muxer.cpp)
set_target_properties(cmaf_module PROPERTIES OUTPUT_NAME tracksplit_cmaf)
target_include_directories(cmaf_module PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(cmaf_module PRIVATE PkgConfig::muxer_ffmpeg)
add_dependencies(tracksplit_cmaf cmaf_module)
install(TARGETS cmaf_module DESTINATION ${CMAKE_INSTALL_LIBDIR}/tracksplit)
