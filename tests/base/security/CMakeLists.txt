add_component_test(security tracksplit_security)
target_compile_definitions(security_test PRIVATE AES_GCM_PROVIDER_PATH="$<TARGET_FILE:tracksplit_aes_gcm>")
