add_component(stage tracksplit_net nlohmann_json::nlohmann_json)
