add_component(core Boost::headers spdlog::spdlog PkgConfig::isal absl::flat_hash_map absl::flat_hash_set Threads::Threads)
target_include_directories(tracksplit_core PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
target_link_libraries(tracksplit_core PRIVATE nlohmann_json::nlohmann_json)

target_link_libraries(tracksplit_core PRIVATE ${CMAKE_DL_LIBS})
set_source_files_properties(program_paths.cpp PROPERTIES
  COMPILE_DEFINITIONS TRACKSPLIT_LIBRARY_DIRECTORY="${CMAKE_INSTALL_LIBDIR}")
