add_component(h264 tracksplit_core)
