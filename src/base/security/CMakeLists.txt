add_component(security tracksplit_process absl::strings OpenSSL::Crypto)
target_link_libraries(tracksplit_security PRIVATE cpp-jwt::cpp-jwt)

# A module, so that only nodes with TLS map its library of 12 MB.
add_library(tracksplit_aes_gcm MODULE provider/aes_gcm_provider.cpp)
target_link_libraries(tracksplit_aes_gcm PRIVATE IPSec_MB OpenSSL::Crypto)
add_dependencies(tracksplit_security tracksplit_aes_gcm)
install(TARGETS tracksplit_aes_gcm DESTINATION ${CMAKE_INSTALL_LIBDIR}/tracksplit)
