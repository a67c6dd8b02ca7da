file(GLOB case_paths CONFIGURE_DEPENDS cases/*.py)
foreach(path IN LISTS case_paths)
  cmake_path(GET path STEM name)
  add_test(NAME known_issue.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_case.sh $<TARGET_FILE:tracksplit> ${name})
  set_tests_properties(known_issue.${name} PROPERTIES LABELS "fault_scenario;known_issue;extended" PROCESSORS 4
                                                      PROCESSOR_AFFINITY ON SKIP_RETURN_CODE 77 TIMEOUT 600)
endforeach()
# These bugs are fixed, so showing one is a failure.
set_tests_properties(known_issue.silent_source_loses_carried_units known_issue.tls_half_close_truncates_response
                     known_issue.deposed_leader_loses_carried_units
                     PROPERTIES SKIP_RETURN_CODE -1 SKIP_REGULAR_EXPRESSION "needs root")

# Further arguments go to the simulator.
function(add_known_seeds_test name profile expected_kinds)
  add_test(NAME known_issue.simulated_${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_seeds.sh $<TARGET_FILE:simulate> ${expected_kinds}
                   --profile ${profile} --jobs 8 ${ARGN})
  set_tests_properties(known_issue.simulated_${name} PROPERTIES LABELS "fault_scenario;known_issue" PROCESSORS 8
                                                                   SKIP_RETURN_CODE 77 TIMEOUT 900)
endfunction()

add_known_seeds_test(shortages shortages "stall|needless_suspension|wrong_survivor|late_resume" --first-seed 70001
                     --seed-count 100)
add_known_seeds_test(double_failures double_failures "stall" --first-seed 1001 --seed-count 200)
add_known_seeds_test(fault_chain double_failures "stall" --first-seed 3101082 --seed-count 1)
add_known_seeds_test(absent_mergers mergers "skipped_unit" --first-seed 3006968 --seed-count 1)
add_known_seeds_test(salvage_in_shortage shortages_and_faults "skipped_unit" --first-seed 3101428 --seed-count 1)
add_known_seeds_test(slow_last_copy double_failures "stall" --first-seed 860233 --seed-count 1)
