add_component(simulated_cluster tracksplit_simulation tracksplit_admin tracksplit_bench tracksplit_coordinator tracksplit_directory
              tracksplit_edge tracksplit_ingest tracksplit_merger tracksplit_processor)
