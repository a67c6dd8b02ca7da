include(${PROJECT_SOURCE_DIR}/cmake/embed.cmake)

add_component(admin tracksplit_http tracksplit_directory tracksplit_security tracksplit_status)
file(GLOB dashboard_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/dashboard/*)
embed_files(tracksplit_admin openapi.json ${dashboard_files})
