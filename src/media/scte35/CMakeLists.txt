add_component(scte35 tracksplit_core)
