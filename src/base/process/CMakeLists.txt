add_component(process tracksplit_net absl::strings)
