add_component_test(lease tracksplit_lease)
target_compile_definitions(lease_test PRIVATE SCRIPT_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/scripts")
