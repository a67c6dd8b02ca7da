add_component(lease tracksplit_merge)
