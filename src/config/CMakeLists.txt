add_component(config tracksplit_net tomlplusplus::tomlplusplus)
