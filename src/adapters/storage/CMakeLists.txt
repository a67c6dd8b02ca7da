add_component(storage tracksplit_net)
