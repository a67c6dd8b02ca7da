add_component(gateway tracksplit_aac tracksplit_client tracksplit_h264 tracksplit_scte35 tracksplit_stage absl::strings)
file(GLOB mpegts_sources CONFIGURE_DEPENDS mpegts/*.cpp)
target_sources(tracksplit_gateway PRIVATE ${mpegts_sources})

# A module that the gateway loads on demand, so that only ingests with an SRT listener map libsrt and GnuTLS.
pkg_check_modules(srt REQUIRED IMPORTED_TARGET srt)
add_library(tracksplit_srt MODULE srt/libsrt_server.cpp)
target_include_directories(tracksplit_srt PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(tracksplit_srt PRIVATE PkgConfig::srt Threads::Threads)

add_executable(tracksplit-converter audio_clock.cpp
  converter/audio_converter.cpp converter/main.cpp converter/source_decoder.cpp converter/video_converter.cpp)
target_link_libraries(tracksplit-converter PRIVATE tracksplit_video_coding)
target_link_options(tracksplit-converter PRIVATE LINKER:--as-needed)

add_dependencies(tracksplit_gateway tracksplit_srt tracksplit-converter)
install(TARGETS tracksplit_srt DESTINATION ${CMAKE_INSTALL_LIBDIR}/tracksplit)
install(TARGETS tracksplit-converter)
