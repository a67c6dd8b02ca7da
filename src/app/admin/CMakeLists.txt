include(${PROJECT_SOURCE_DIR}/cmake/embed.cmake)

add_component(admin tracksplit_http tracksplit_directory tracksplit_recording tracksplit_security tracksplit_status)
target_link_libraries(tracksplit_admin PRIVATE absl::time CURL::libcurl)
file(GLOB dashboard_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/dashboard/*)
embed_file_table(tracksplit_admin admin_files openapi.json ${dashboard_files})
