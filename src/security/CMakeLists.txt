add_component(security tracksplit_net OpenSSL::Crypto)
