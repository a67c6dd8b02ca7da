add_component(etcd tracksplit_process tracksplit_links tracksplit_storage nlohmann_json::nlohmann_json absl::strings OpenSSL::SSL)
