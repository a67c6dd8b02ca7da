add_executable(processor_load EXCLUDE_FROM_ALL main.cpp)
target_include_directories(processor_load PRIVATE ${PROJECT_SOURCE_DIR}/tools)
target_link_libraries(processor_load PRIVATE tracksplit_processor CLI11::CLI11)
