add_executable(simulate main.cpp replay_log.cpp)
target_link_libraries(simulate PRIVATE tracksplit_simulated_cluster CLI11::CLI11)
add_test(NAME simulation.seeds COMMAND simulate --first-seed 1 --seed-count 300)
set_tests_properties(simulation.seeds PROPERTIES TIMEOUT 1800 PROCESSORS 2)
