pkg_check_modules(srtp REQUIRED IMPORTED_TARGET libsrtp2)
add_component(whip tracksplit_gateway tracksplit_http OpenSSL::SSL PkgConfig::srtp)

file(GLOB go_live_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/go_live/*)
embed_file_table(tracksplit_whip go_live_table ${go_live_files})
