add_component(bench tracksplit_admin tracksplit_browser_client tracksplit_client tracksplit_config tracksplit_faults tracksplit_stage tracksplit_storage nlohmann_json::nlohmann_json
              tomlplusplus::tomlplusplus)
target_include_directories(tracksplit_bench PUBLIC ${PROJECT_SOURCE_DIR}/tools)
