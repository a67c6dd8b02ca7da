add_component(etcd tracksplit_net nlohmann_json::nlohmann_json absl::strings OpenSSL::SSL)
