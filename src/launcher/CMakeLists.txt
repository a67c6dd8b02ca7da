add_component(launcher tracksplit_net nlohmann_json::nlohmann_json)
