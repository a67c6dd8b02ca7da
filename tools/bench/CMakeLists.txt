add_component(bench tracksplit_admin tracksplit_browser_client tracksplit_client tracksplit_config tracksplit_faults tracksplit_stage tracksplit_storage nlohmann_json::nlohmann_json
              tomlplusplus::tomlplusplus)
target_include_directories(tracksplit_bench PUBLIC ${PROJECT_SOURCE_DIR}/tools)

add_executable(tracksplit-bench program/main.cpp program/fleet_commands.cpp)
target_link_libraries(tracksplit-bench PRIVATE tracksplit_bench tracksplit_command_line)
# `tracksplit bench` runs this program.
add_dependencies(tracksplit tracksplit-bench)
