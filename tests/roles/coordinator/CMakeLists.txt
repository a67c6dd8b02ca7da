add_component_test(coordinator tracksplit_coordinator tracksplit_admin tracksplit_config tracksplit_processor tracksplit_merge tracksplit_simulation absl::strings)
file(GLOB subdirectory_sources CONFIGURE_DEPENDS */*.cpp)
target_sources(coordinator_test PRIVATE ${subdirectory_sources})
target_compile_definitions(coordinator_test PRIVATE COORDINATOR_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")
