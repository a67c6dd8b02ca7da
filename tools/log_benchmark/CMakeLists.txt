add_executable(log_benchmark log_benchmark.cpp)
target_link_libraries(log_benchmark PRIVATE tracksplit_storage CLI11::CLI11)
