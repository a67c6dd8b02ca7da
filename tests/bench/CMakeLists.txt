add_component_test(bench tracksplit_bench)
target_compile_definitions(bench_test PRIVATE TRACKSPLIT_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
add_dependencies(bench_test tracksplit)
