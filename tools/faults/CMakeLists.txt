add_component(faults tracksplit_launcher)
target_include_directories(tracksplit_faults INTERFACE ${PROJECT_SOURCE_DIR}/tools)
