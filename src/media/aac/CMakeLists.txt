add_component(aac tracksplit_core)
