add_component_test(stage tracksplit_stage)
target_compile_definitions(stage_test PRIVATE TEST_PROGRAM_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/programs")
