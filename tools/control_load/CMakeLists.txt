add_executable(control_load EXCLUDE_FROM_ALL main.cpp load_node.cpp)
target_include_directories(control_load PRIVATE ${PROJECT_SOURCE_DIR}/tools)
target_link_libraries(control_load PRIVATE tracksplit_directory tracksplit_security CLI11::CLI11)
