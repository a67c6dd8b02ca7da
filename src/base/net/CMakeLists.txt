add_component(net tracksplit_protocol OpenSSL::SSL)
