add_component(net tracksplit_wire OpenSSL::SSL)
