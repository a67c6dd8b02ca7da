file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tracksplit ${sources})
target_compile_definitions(tracksplit PRIVATE TRACKSPLIT_VERSION="${PROJECT_VERSION}")
target_precompile_headers(tracksplit PRIVATE <CLI/CLI.hpp> <spdlog/spdlog.h>)
target_link_libraries(tracksplit PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json)

target_link_libraries(tracksplit PRIVATE tracksplit_config)
target_link_libraries(tracksplit PRIVATE tracksplit_directory)
