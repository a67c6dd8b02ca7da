# Each stage is a program of its own, so that no node loads a media library and no stage loads another's.
pkg_check_modules(stage_ffmpeg REQUIRED IMPORTED_TARGET libavcodec libavutil libswresample libswscale)
pkg_check_modules(speexdsp REQUIRED IMPORTED_TARGET speexdsp)
# Debian's component packages of OpenCV have no CMake or pkg-config file, and the pkg-config file of
# PocketSphinx names a directory that does not exist.
find_path(OPENCV_INCLUDE_DIRECTORY opencv2/objdetect.hpp PATH_SUFFIXES opencv4 REQUIRED)
find_path(POCKETSPHINX_INCLUDE_DIRECTORY pocketsphinx.h PATH_SUFFIXES pocketsphinx REQUIRED)
find_path(SPHINXBASE_INCLUDE_DIRECTORY sphinx_config.h PATH_SUFFIXES sphinxbase REQUIRED)

add_library(tracksplit_media_stage STATIC
  aac_codec.cpp audio_block.cpp audio_filter_stage.cpp ffmpeg.cpp stage_main.cpp stage_parameters.cpp transcript.cpp)
target_link_libraries(tracksplit_media_stage PUBLIC
  tracksplit_aac tracksplit_net nlohmann_json::nlohmann_json PkgConfig::stage_ffmpeg)

add_library(tracksplit_face_detector STATIC face_detector.cpp lbp_cascade.cpp)
target_include_directories(tracksplit_face_detector SYSTEM PUBLIC ${OPENCV_INCLUDE_DIRECTORY})
target_link_libraries(tracksplit_face_detector PUBLIC tracksplit_media_stage opencv_core opencv_imgproc opencv_objdetect)

add_custom_target(stage_programs)
function(add_stage_program kind)
  add_executable(tracksplit-stage-${kind} ${kind}_main.cpp ${ARGN})
  target_link_libraries(tracksplit-stage-${kind} PRIVATE tracksplit_media_stage)
  target_link_options(tracksplit-stage-${kind} PRIVATE LINKER:--as-needed)
  add_dependencies(stage_programs tracksplit-stage-${kind})
  install(TARGETS tracksplit-stage-${kind})
endfunction()

add_stage_program(captions)

add_stage_program(denoise)
target_link_libraries(tracksplit-stage-denoise PRIVATE PkgConfig::speexdsp)

add_stage_program(face_blur face_blur.cpp h264_encoder.cpp overlay.cpp picture.cpp video_filter_stage.cpp)
target_link_libraries(tracksplit-stage-face_blur PRIVATE tracksplit_face_detector)

add_stage_program(transcribe speech_recognizer.cpp)
target_include_directories(tracksplit-stage-transcribe SYSTEM PRIVATE
  ${POCKETSPHINX_INCLUDE_DIRECTORY} ${SPHINXBASE_INCLUDE_DIRECTORY})
target_link_libraries(tracksplit-stage-transcribe PRIVATE pocketsphinx sphinxbase)

add_stage_program(translate speech_translator.cpp voice_over.cpp)
target_compile_definitions(tracksplit-stage-translate PRIVATE BOOST_PROCESS_USE_STD_FS)
