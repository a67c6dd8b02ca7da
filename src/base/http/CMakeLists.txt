add_component(http tracksplit_net)
