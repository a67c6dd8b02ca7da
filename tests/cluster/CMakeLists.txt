add_component_test(cluster tracksplit_launcher tracksplit_client tracksplit_etcd PROPERTIES PROCESSORS 4 LABELS cluster)
add_dependencies(cluster_test tracksplit)

# Only the modules and the stage programs may load media libraries.
add_test(NAME cluster.links_no_media_library COMMAND ldd $<TARGET_FILE:tracksplit>)
set_tests_properties(cluster.links_no_media_library PROPERTIES FAIL_REGULAR_EXPRESSION "lib(av|sw|opencv|srt|.*sphinx)")
add_test(NAME cluster.links_no_benchmark COMMAND nm --demangle --defined-only $<TARGET_FILE:tracksplit>)
set_tests_properties(cluster.links_no_benchmark PROPERTIES PASS_REGULAR_EXPRESSION "tracksplit::Merger::"
                                                           FAIL_REGULAR_EXPRESSION "tracksplit::(bench|FaultInjector)::")

# A scenario is skipped on fewer than `core_count` cores. It also reserves that many in a parallel CTest run.
# A further argument makes it an expected failure: see run_scenario.sh.
function(add_scenario_test name core_count label)
  add_test(NAME scenario.${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_scenario.sh $<TARGET_FILE:tracksplit>
                   ${PROJECT_SOURCE_DIR}/scenarios/${name}.toml ${core_count} ${ARGN})
  set_tests_properties(scenario.${name} PROPERTIES LABELS "${label}" PROCESSORS ${core_count} SKIP_RETURN_CODE 77
                                                   TIMEOUT 400)
endfunction()

add_scenario_test(smoke 2 cluster)
add_scenario_test(constant_delay 8 fault_scenario)
add_scenario_test(control_plane_loss 8 fault_scenario)
add_scenario_test(browser_faults 8 fault_scenario)
add_scenario_test(coordinator_faults 8 fault_scenario)
add_scenario_test(cpu_bound 16 fault_scenario)
add_scenario_test(disk_space_loss 3 fault_scenario)
add_scenario_test(double_failure 6 fault_scenario)
add_scenario_test(edge_faults 8 fault_scenario)
add_scenario_test(erased_disks 4 fault_scenario)
add_scenario_test(excess_bytes 3 fault_scenario)
add_scenario_test(excess_frames 6 fault_scenario)
add_scenario_test(full_disks 4 fault_scenario)
add_scenario_test(ingest_faults 4 fault_scenario)
add_scenario_test(lagging_quorum 12 fault_scenario)
add_scenario_test(merger_churn 8 fault_scenario)
add_scenario_test(merger_replacement 12 fault_scenario)
add_scenario_test(overload 16 fault_scenario)
add_scenario_test(planned_moves 12 fault_scenario)
add_scenario_test(rebalance 24 fault_scenario)
add_scenario_test(slow_disks 6 fault_scenario)
add_scenario_test(slow_startup 3 fault_scenario)
add_scenario_test(slow_translation 3 fault_scenario)
add_scenario_test(small_disks 3 fault_scenario)
add_scenario_test(stale_worker 12 fault_scenario)
add_scenario_test(storage_faults 8 fault_scenario)
add_scenario_test(total_power_loss 8 fault_scenario)
add_scenario_test(translation_failure 12 fault_scenario)

# A host that slows down is a loss of CPU time for nodes with a quota, which is a known issue. simulation.starved_*
# enforce every limit of these scenarios.
set(overload_kinds "stall|late_resume|unexpected_refusal|needless_suspension|wrong_survivor|premature_end")
add_scenario_test(starved_ingests 8 "fault_scenario;known_issue" "${overload_kinds}|max_ended_channel_count")
add_scenario_test(starved_mergers 8 "fault_scenario;known_issue" "${overload_kinds}|max_ended_channel_count")

# These saturate their processors or use most of the cores that they declare, so a neighbor would make them miss the
# promise to resume within 2 s.
set_tests_properties(scenario.smoke scenario.cpu_bound scenario.overload scenario.rebalance PROPERTIES RUN_SERIAL ON)
# Their quotas of CPU time must carry the first channels. On a virtual machine, neighbors multiply the CPU time that
# each wake-up costs.
set_tests_properties(scenario.starved_ingests scenario.starved_mergers PROPERTIES RUN_SERIAL ON)
# It allocates over 20 GB, which can saturate the disk that its neighbors share.
set_tests_properties(scenario.merger_churn PROPERTIES RUN_SERIAL ON)

add_test(NAME scenario.brief_contention
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_contended_scenario.sh $<TARGET_FILE:tracksplit>
                 ${PROJECT_SOURCE_DIR}/scenarios/brief_contention.toml)
set_tests_properties(scenario.brief_contention PROPERTIES LABELS fault_scenario RUN_SERIAL ON TIMEOUT 400)

# `.ci/run extended_scenarios` runs these.
set(extended "fault_scenario;extended")
add_scenario_test(admission_on_slow_disks 4 "${extended}")
add_scenario_test(changing_links 4 "${extended}")
add_scenario_test(double_failure_without_coordinator 6 "${extended}")
add_scenario_test(extreme_sources 4 "${extended}")
add_scenario_test(irregular_sources 4 "${extended}")
add_scenario_test(partial_capacity_loss 8 "${extended}")
add_scenario_test(planned_removals 4 "${extended}")
add_scenario_test(rendition_faults 4 "${extended}")
add_scenario_test(repair_on_busy_disks 8 "${extended}")
add_scenario_test(rolling_restart 8 "${extended}")
add_scenario_test(sentence_languages 12 "${extended}")
add_scenario_test(short_shortages 8 "${extended}")
foreach(name capacity_loss disk_capacity_loss ingest_capacity_loss)
  add_scenario_test(${name} 16 "${extended};known_issue" "stall|late_resume|needless_suspension|wrong_survivor")
endforeach()
