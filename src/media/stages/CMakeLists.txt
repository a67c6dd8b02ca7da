# Each stage is a program of its own, so that no node loads a media library and no stage loads another's.
pkg_check_modules(stage_ffmpeg REQUIRED IMPORTED_TARGET libavcodec libavutil libswresample libswscale)
pkg_check_modules(avfilter REQUIRED IMPORTED_TARGET libavfilter)
pkg_check_modules(pangocairo REQUIRED IMPORTED_TARGET pangocairo)
# Debian's component packages of OpenCV have no CMake or pkg-config file, and the pkg-config file of
# PocketSphinx names a directory that does not exist.
find_path(OPENCV_INCLUDE_DIRECTORY opencv2/imgproc.hpp PATH_SUFFIXES opencv4 REQUIRED)
find_path(POCKETSPHINX_INCLUDE_DIRECTORY pocketsphinx.h PATH_SUFFIXES pocketsphinx REQUIRED)
find_path(SPHINXBASE_INCLUDE_DIRECTORY sphinx_config.h PATH_SUFFIXES sphinxbase REQUIRED)
find_program(FLATC_PROGRAM flatc REQUIRED)

add_library(tracksplit_stages STATIC
  aac_codec.cpp audio_block.cpp audio_model.cpp data_element.cpp ffmpeg.cpp hum_filter.cpp model_process.cpp
  noise_estimator.cpp noise_suppressor.cpp sentence.cpp sentence_stream.cpp stage_main.cpp stage_parameters.cpp
  replay_tracker.cpp speech_aligner.cpp transcript.cpp voice_over.cpp)
target_link_libraries(tracksplit_stages PUBLIC
  tracksplit_aac tracksplit_net nlohmann_json::nlohmann_json PkgConfig::stage_ffmpeg PRIVATE sonic)

add_library(tracksplit_video_coding STATIC
  analyser_stage.cpp annotation.cpp frame_shedder.cpp h264_decoder.cpp h264_encoder.cpp picture.cpp
  picture_converter.cpp picture_history.cpp presentation_queue.cpp rendition_encoder.cpp video_filter_stage.cpp)
target_include_directories(tracksplit_video_coding SYSTEM PUBLIC ${OPENCV_INCLUDE_DIRECTORY})
target_link_libraries(tracksplit_video_coding PUBLIC
  tracksplit_h264 tracksplit_stages PkgConfig::avfilter opencv_core opencv_imgproc)

# Google's BlazeFace model, which face_detector.cpp embeds.
include(${PROJECT_SOURCE_DIR}/cmake/npm_package.cmake)
set(face_model package/face_detection_full_range.tflite)
extract_npm_package(@mediapipe/face_detection 0.4.1657300184
  a118cde74923dc4435257fbfbb613464a0f58d115dff6314d4ff96c8aebf6419 TRACKSPLIT_FACE_MODEL_ARCHIVE ${face_model})
set_source_files_properties(face_detector.cpp PROPERTIES
  COMPILE_DEFINITIONS FACE_MODEL_PATH="${CMAKE_CURRENT_BINARY_DIR}/${face_model}")
install(FILES LICENSE.blazeface DESTINATION share/doc/tracksplit)

# Generated at configure time, so that clang-tidy needs no build.
execute_process(COMMAND ${FLATC_PROGRAM} --cpp --scoped-enums -o ${CMAKE_CURRENT_BINARY_DIR}/generated
                        ${CMAKE_CURRENT_SOURCE_DIR}/tflite_model.fbs COMMAND_ERROR_IS_FATAL ANY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS tflite_model.fbs)
add_library(tracksplit_face_tracker STATIC
  change_detector.cpp entry_detector.cpp face_detector.cpp face_tracker.cpp neural_network.cpp)
target_include_directories(tracksplit_face_tracker SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
target_link_libraries(tracksplit_face_tracker PUBLIC tracksplit_video_coding XNNPACK)

add_library(tracksplit_video_effects STATIC blur.cpp blur_policy.cpp overlay.cpp overlay_image.cpp text_image.cpp)
target_link_libraries(tracksplit_video_effects PUBLIC tracksplit_video_coding PRIVATE PkgConfig::pangocairo absl::strings)

add_library(tracksplit_translation STATIC
  glossary.cpp sentence_queue.cpp translation_model.cpp wav_file.cpp word_tokens.cpp)
target_link_libraries(tracksplit_translation PUBLIC tracksplit_stages absl::strings)

add_custom_target(stage_programs)
function(add_media_program name)
  add_executable(${name} ${ARGN})
  target_link_libraries(${name} PRIVATE tracksplit_stages)
  target_link_options(${name} PRIVATE LINKER:--as-needed)
  add_dependencies(stage_programs ${name})
  install(TARGETS ${name})
endfunction()

function(add_stage_program kind)
  add_media_program(tracksplit-stage-${kind} ${kind}_main.cpp ${ARGN})
endfunction()

add_media_program(tracksplit-analyser analyser_main.cpp)
target_link_libraries(tracksplit-analyser PRIVATE tracksplit_video_coding)

add_media_program(tracksplit-audio-model audio_model_main.cpp)

add_stage_program(captions)

add_stage_program(denoise)

add_stage_program(detect_faces)
target_link_libraries(tracksplit-stage-detect_faces PRIVATE tracksplit_face_tracker)

add_stage_program(face_blur)
target_link_libraries(tracksplit-stage-face_blur PRIVATE tracksplit_face_tracker tracksplit_video_effects)

add_stage_program(http_speech http_service.cpp utterance_detector.cpp)
target_link_libraries(tracksplit-stage-http_speech PRIVATE tracksplit_translation CURL::libcurl)

add_stage_program(render)
target_link_libraries(tracksplit-stage-render PRIVATE tracksplit_video_effects)

add_stage_program(transcribe speech_recognizer.cpp term_dictionary.cpp)
target_include_directories(tracksplit-stage-transcribe SYSTEM PRIVATE
  ${POCKETSPHINX_INCLUDE_DIRECTORY} ${SPHINXBASE_INCLUDE_DIRECTORY})
target_link_libraries(tracksplit-stage-transcribe PRIVATE tracksplit_translation pocketsphinx sphinxbase)

add_stage_program(translate apertium_translator.cpp filter_process.cpp)
target_link_libraries(tracksplit-stage-translate PRIVATE tracksplit_translation)
target_compile_definitions(tracksplit-stage-translate PRIVATE BOOST_PROCESS_USE_STD_FS)
