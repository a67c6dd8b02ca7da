add_component(security tracksplit_process absl::strings OpenSSL::Crypto)
target_link_libraries(tracksplit_security PRIVATE cpp-jwt::cpp-jwt)
