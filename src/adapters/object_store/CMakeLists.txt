add_component(object_store tracksplit_http tracksplit_storage)
target_link_libraries(tracksplit_object_store PRIVATE CURL::libcurl OpenSSL::Crypto)
