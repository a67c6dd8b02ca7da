add_component(simulated_cluster tracksplit_simulation tracksplit_client tracksplit_coordinator tracksplit_directory
              tracksplit_edge tracksplit_ingest tracksplit_merger tracksplit_processor)
target_sources(tracksplit_simulated_cluster PRIVATE ${PROJECT_SOURCE_DIR}/tools/bench/grant_history.cpp)
target_include_directories(tracksplit_simulated_cluster PUBLIC ${PROJECT_SOURCE_DIR}/tools)
