add_executable(probe_node probe/probe_node.cpp)
target_link_libraries(probe_node PRIVATE tracksplit_net nlohmann_json::nlohmann_json)

add_component_test(launcher tracksplit_launcher)
add_dependencies(launcher_test probe_node)
