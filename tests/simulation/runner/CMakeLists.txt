add_library(simulation_runner OBJECT main.cpp seed_result.cpp)
target_link_libraries(simulation_runner PUBLIC tracksplit_simulated_scenario CLI11::CLI11)

add_executable(simulate)
target_link_libraries(simulate PRIVATE simulation_runner)
add_test(NAME simulation.seeds COMMAND simulate --first-seed 1 --seed-count 300)
# Only seeds above 1,000 have duplicates, lanes, and wipes together with rollbacks.
add_test(NAME simulation.extended_seeds COMMAND simulate --first-seed 1001 --seed-count 150)
# No seed has the audience that an early release needs by default.
add_test(NAME simulation.early_release_seeds COMMAND simulate --first-seed 2001 --seed-count 100 --early-release-viewers 1)
add_test(NAME simulation.three_copy_seeds COMMAND simulate --first-seed 3001 --seed-count 100 --payload-copies 3)
add_test(NAME simulation.churn_seeds COMMAND simulate --profile churn --seed-count 20)
add_test(NAME simulation.double_failure_seeds COMMAND simulate --profile double_failures --seed-count 20)
add_test(NAME simulation.shortage_fault_seeds COMMAND simulate --profile shortages_and_faults --seed-count 12)
# A viewer reconnects while its channel has no quorum.
add_test(NAME simulation.reconnect_without_quorum_seed COMMAND simulate --profile shortages_and_faults --first-seed 3101442 --seed-count 1)
add_test(NAME simulation.sentence_seeds COMMAND simulate --profile sentences --seed-count 16)
add_test(NAME simulation.playout_delay_seeds COMMAND simulate --profile playout_delays --seed-count 12)
add_test(NAME simulation.cue_seeds COMMAND simulate --profile cues --seed-count 24)
add_test(NAME simulation.restore_seeds COMMAND simulate --profile restores --seed-count 24)
add_test(NAME simulation.triple_failure_seeds COMMAND simulate --profile triple_failures --seed-count 24)
# Unlike the real runs of these scenarios, they do not depend on what the machine does with a CPU quota.
foreach(name starved_ingests starved_mergers)
  add_test(NAME simulation.${name} COMMAND simulate --scenario ${PROJECT_SOURCE_DIR}/scenarios/${name}.toml --scale 1
                                           --seed-count 8 --jobs 8)
  set_tests_properties(simulation.${name} PROPERTIES LABELS fault_scenario PROCESSORS 8 TIMEOUT 900)
endforeach()
# COST starts them first: under the sanitizers they are the longest tests.
set_tests_properties(simulation.seeds simulation.extended_seeds simulation.early_release_seeds simulation.churn_seeds
                     simulation.double_failure_seeds simulation.shortage_fault_seeds simulation.sentence_seeds
                     simulation.playout_delay_seeds simulation.triple_failure_seeds simulation.cue_seeds
                     simulation.restore_seeds simulation.three_copy_seeds
                     PROPERTIES TIMEOUT 1800 PROCESSORS 2 COST 100)
