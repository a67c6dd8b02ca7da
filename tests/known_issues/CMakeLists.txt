set(fixed_cases minority_edge_holds_plain_viewers outdated_store_ends_live_show merge_keeps_removed_mergers
                silent_source_loses_units tls_half_close_truncates_response deposed_leader_loses_units)

file(GLOB case_paths CONFIGURE_DEPENDS cases/*.py)
foreach(path IN LISTS case_paths)
  cmake_path(GET path STEM name)
  if(name IN_LIST fixed_cases)
    set(test_name regression.${name})
    set(expectation fixed)
  else()
    set(test_name known_issue.${name})
    set(expectation open)
  endif()
  add_test(NAME ${test_name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_case.sh $<TARGET_FILE:tracksplit> ${name} ${expectation})
  set_tests_properties(${test_name} PROPERTIES LABELS "fault_scenario;extended" PROCESSORS 4 SKIP_RETURN_CODE 77
                                               TIMEOUT 600)
endforeach()

# Further arguments go to the simulator.
function(add_seeds_test name known_kinds max_failed_count)
  add_test(NAME simulation.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_seeds.sh $<TARGET_FILE:simulate>
                                           ${known_kinds} ${max_failed_count} --jobs 4 ${ARGN})
  set_tests_properties(simulation.${name} PROPERTIES LABELS fault_scenario PROCESSORS 4 TIMEOUT 900)
endfunction()

# Any change of the product draws these runs anew. 4% and 0.1% of them fail, which exceeds these limits for one change
# in 1,000.
add_seeds_test(shortage_seeds "stall|needless_suspension|wrong_survivor|late_resume" 11 --profile shortages
               --first-seed 70001 --seed-count 100)
add_seeds_test(further_double_failure_seeds stall 2 --profile double_failures --first-seed 1001 --seed-count 200)
