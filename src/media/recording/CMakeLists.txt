add_component(recording tracksplit_hls tracksplit_object_store)

# Loaded on demand, like the CMAF muxer.
pkg_check_modules(remuxer_ffmpeg REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
add_library(remuxer_module MODULE module/clip_writer.cpp module/rtmp_writer.cpp ../h264/nal_units.cpp)
set_target_properties(remuxer_module PROPERTIES OUTPUT_NAME tracksplit_remuxer)
target_include_directories(remuxer_module PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(remuxer_module PRIVATE PkgConfig::remuxer_ffmpeg)
add_dependencies(tracksplit_recording remuxer_module)
install(TARGETS remuxer_module DESTINATION ${CMAKE_INSTALL_LIBDIR}/tracksplit)
