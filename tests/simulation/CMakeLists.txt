add_library(tracksplit_simulation STATIC simulated_log_store.cpp simulated_network.cpp simulated_runtime.cpp
                                         simulation.cpp)
target_include_directories(tracksplit_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tracksplit_simulation PUBLIC tracksplit_net)

add_subdirectory(runtime)
add_subdirectory(cluster)
add_subdirectory(checks)
add_subdirectory(runner)
add_subdirectory(scale)
add_subdirectory(planted_bugs)
