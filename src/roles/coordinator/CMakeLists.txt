add_component(coordinator tracksplit_directory tracksplit_lease tracksplit_stage tracksplit_status absl::strings OpenSSL::Crypto)
file(GLOB subdirectory_sources CONFIGURE_DEPENDS */*.cpp)
target_sources(tracksplit_coordinator PRIVATE ${subdirectory_sources})
