add_component(status tracksplit_protocol nlohmann_json::nlohmann_json PkgConfig::prometheus)
