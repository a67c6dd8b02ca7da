add_component(security tracksplit_net absl::strings OpenSSL::Crypto)
