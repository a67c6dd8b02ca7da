add_component(simulation tracksplit_links tracksplit_storage)
target_include_directories(tracksplit_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_subdirectory(runtime)
add_subdirectory(cluster)
add_subdirectory(checks)
add_subdirectory(runner)
add_subdirectory(scale)
add_subdirectory(planted_bugs)
