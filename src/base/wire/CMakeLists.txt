add_component(wire tracksplit_core)
