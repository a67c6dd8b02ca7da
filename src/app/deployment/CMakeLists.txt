include(${PROJECT_SOURCE_DIR}/cmake/embed.cmake)

add_component(deployment tracksplit_config tracksplit_security absl::strings)
set(example_files audio.env coordinator.env edge.env ingest.env merger.env tracksplit.toml video.env)
list(TRANSFORM example_files PREPEND ${PROJECT_SOURCE_DIR}/deploy/examples/)
embed_file_table(tracksplit_deployment example_files ${example_files})
