add_component(ingest tracksplit_client tracksplit_directory absl::btree nlohmann_json::nlohmann_json)
