add_component(thumbnail tracksplit_h264 tracksplit_net tracksplit_protocol)

# Loaded on demand, so that only an edge that is asked for a thumbnail maps the decoder and the scaler.
pkg_check_modules(thumbnail_ffmpeg REQUIRED IMPORTED_TARGET libavcodec libavutil libswscale)
add_library(thumbnail_module MODULE module/libavcodec_renderer.cpp)
set_target_properties(thumbnail_module PROPERTIES OUTPUT_NAME tracksplit_jpeg)
target_include_directories(thumbnail_module PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(thumbnail_module PRIVATE PkgConfig::thumbnail_ffmpeg)
add_dependencies(tracksplit_thumbnail thumbnail_module)
install(TARGETS thumbnail_module DESTINATION ${CMAKE_INSTALL_LIBDIR}/tracksplit)
