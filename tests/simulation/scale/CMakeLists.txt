add_executable(simulate_scale main.cpp placement_meter.cpp)
target_link_libraries(simulate_scale PRIVATE tracksplit_simulated_cluster CLI11::CLI11)
add_test(NAME simulation.scale COMMAND simulate_scale --nodes 30 --channels 30 --viewers-per-channel 1)
set_tests_properties(simulation.scale PROPERTIES TIMEOUT 1800)
