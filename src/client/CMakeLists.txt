add_component(client tracksplit_net)
