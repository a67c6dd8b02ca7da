add_component_test(cluster tracksplit_launcher tracksplit_client tracksplit_etcd PROPERTIES PROCESSORS 4 LABELS cluster)
add_dependencies(cluster_test tracksplit)

# Only the modules and the stage programs may load media libraries.
add_test(NAME cluster.links_no_media_library COMMAND ldd $<TARGET_FILE:tracksplit>)
set_tests_properties(cluster.links_no_media_library PROPERTIES FAIL_REGULAR_EXPRESSION "lib(av|sw|opencv|srt[-.]|.*sphinx)")
add_test(NAME cluster.links_no_benchmark COMMAND nm --demangle --defined-only $<TARGET_FILE:tracksplit>)
set_tests_properties(cluster.links_no_benchmark PROPERTIES PASS_REGULAR_EXPRESSION "tracksplit::Merger::"
                                                           FAIL_REGULAR_EXPRESSION "tracksplit::(bench|FaultInjector)::")

# Runs scenarios/<name>.toml on real processes. The test is skipped on fewer than `core_count` cores.
#   SIMULATED        Also runs it in simulated time. That test takes the place of the real one in `.ci/run`.
#   EXTENDED         Only `.ci/run full` runs it.
#   SERIAL           No other test runs beside it.
#   DISK             Its data is on a real disk, not on a tmpfs.
function(add_scenario_test name core_count)
  cmake_parse_arguments(PARSE_ARGV 2 scenario "SIMULATED;EXTENDED;SERIAL;DISK" "" "")
  set(path ${PROJECT_SOURCE_DIR}/scenarios/${name}.toml)
  add_test(NAME scenario.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_scenario.sh $<TARGET_FILE:tracksplit> ${path}
                                         ${core_count})
  set_tests_properties(scenario.${name} PROPERTIES LABELS fault_scenario PROCESSORS ${core_count} SKIP_RETURN_CODE 77
                                                   TIMEOUT 400 RUN_SERIAL ${scenario_SERIAL})
  if(scenario_SIMULATED OR scenario_EXTENDED)
    set_property(TEST scenario.${name} APPEND PROPERTY LABELS extended)
  endif()
  if(scenario_DISK)
    set_property(TEST scenario.${name} APPEND PROPERTY LABELS disk)
  endif()
  if(scenario_SIMULATED)
    add_test(NAME simulation.${name} COMMAND simulate --scenario ${path} --seed-count 1)
    set_tests_properties(simulation.${name} PROPERTIES LABELS fault_scenario TIMEOUT 1800)
  endif()
endfunction()

# A neighbor would make the SERIAL ones miss the promise to resume within 2 s: they saturate their processors, or use
# most of the cores that they declare.
add_scenario_test(smoke 2 SERIAL)
set_tests_properties(scenario.smoke PROPERTIES LABELS cluster)
add_scenario_test(admission_on_slow_disks 4 SIMULATED)
add_scenario_test(beyond_network 8 SIMULATED)
add_scenario_test(brief_cpu_loss 8 SIMULATED)
add_scenario_test(browser_faults 8)
add_scenario_test(constant_delay 8 SIMULATED)
add_scenario_test(control_plane_loss 8 SIMULATED)
add_scenario_test(cpu_bound 16 SIMULATED SERIAL)
add_scenario_test(cue_faults 4 SIMULATED)
add_scenario_test(disk_space_loss 3)
add_scenario_test(double_failure 6 SIMULATED)
add_scenario_test(edge_faults 8 SIMULATED)
add_scenario_test(erased_disks 4 SIMULATED)
add_scenario_test(excess_bytes 3 SIMULATED)
add_scenario_test(excess_frames 6 SIMULATED)
add_scenario_test(ingest_faults 4 SIMULATED)
add_scenario_test(merger_replacement 12 SIMULATED)
add_scenario_test(overload 16 SIMULATED SERIAL)
add_scenario_test(planned_moves 12 SIMULATED)
add_scenario_test(slow_disks 6 SIMULATED)
add_scenario_test(slow_startup 3 SIMULATED)
add_scenario_test(slow_translation 3 SIMULATED)
add_scenario_test(small_disks 3 SIMULATED)
add_scenario_test(stale_worker 12 SIMULATED)
add_scenario_test(storage_faults 8 SIMULATED)
add_scenario_test(total_power_loss 8 DISK)
add_scenario_test(triple_failure 8 SIMULATED)
add_scenario_test(zone_loss_many_nodes 8 SIMULATED)
# A third of its simulated seeds miss the limit on gaps (journal/zone-recovery.md).
add_scenario_test(zone_loss_repeated 8 EXTENDED)
# It allocates over 20 GB.
add_scenario_test(merger_churn 8 SIMULATED SERIAL DISK)

# The simulator models neither the coordinators' disks, nor those of ingests and edges, nor memory.
add_scenario_test(coordinator_faults 8)
add_scenario_test(full_disks 4)
add_scenario_test(translation_failure 12)
# Its simulated version takes over 10 CPU minutes on one thread.
add_scenario_test(rebalance 24 SERIAL)
# Its whole simulation takes 7 GB. The scaled one has less spare CPU time, and so shows a feedback loop in every seed.
add_scenario_test(lagging_quorum 12)
add_test(NAME simulation.lagging_quorum
         COMMAND simulate --scenario ${PROJECT_SOURCE_DIR}/scenarios/lagging_quorum.toml --scale 10 --seed-count 2 --jobs 1)
set_tests_properties(simulation.lagging_quorum PROPERTIES LABELS fault_scenario TIMEOUT 900)

# It takes 6 minutes and 7 GB, so its name leaves it to `.ci/run full`. Its first burst is that of start_burst.
add_test(NAME scenario.simulated_start_burst_after_ends
         COMMAND simulate --scenario ${PROJECT_SOURCE_DIR}/scenarios/start_burst_after_ends.toml --seed-count 1)
set_tests_properties(scenario.simulated_start_burst_after_ends PROPERTIES LABELS "fault_scenario;extended" PROCESSORS 1
                                                                          TIMEOUT 1800)

# COST starts the longest first.
set_tests_properties(simulation.merger_churn simulation.merger_replacement simulation.stale_worker
                     PROPERTIES COST 100)

add_test(NAME scenario.brief_contention
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_contended_scenario.sh $<TARGET_FILE:tracksplit>
                 ${PROJECT_SOURCE_DIR}/scenarios/brief_contention.toml)
set_tests_properties(scenario.brief_contention PROPERTIES LABELS fault_scenario RUN_SERIAL ON TIMEOUT 400)

add_scenario_test(changing_links 4 EXTENDED)
add_scenario_test(double_failure_without_coordinator 6 EXTENDED)
add_scenario_test(extreme_sources 4 EXTENDED)
add_scenario_test(irregular_sources 4 EXTENDED)
add_scenario_test(partial_capacity_loss 8 SIMULATED)
add_scenario_test(planned_removals 4 EXTENDED)
add_scenario_test(rendition_faults 4 EXTENDED)
add_scenario_test(repair_on_busy_disks 8 EXTENDED)
add_scenario_test(rolling_restart 8 EXTENDED)
add_scenario_test(sentence_languages 12 EXTENDED)
add_scenario_test(short_shortages 8 EXTENDED)

foreach(name starved_ingests starved_mergers)
  add_scenario_test(${name} 8 EXTENDED SERIAL)
endforeach()
foreach(name capacity_loss disk_capacity_loss ingest_capacity_loss)
  add_scenario_test(${name} 16 EXTENDED)
  add_test(NAME simulation.${name}
           COMMAND simulate --scenario ${PROJECT_SOURCE_DIR}/scenarios/${name}.toml --scale 4 --seed-count 2 --jobs 1)
  set_tests_properties(simulation.${name} PROPERTIES LABELS fault_scenario TIMEOUT 900)
endforeach()

# Every other scenario that has faults is a benchmark, and needs a large machine to itself.
file(GLOB scenario_paths CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/scenarios/*.toml)
foreach(path IN LISTS scenario_paths)
  cmake_path(GET path STEM name)
  file(STRINGS ${path} faults REGEX "^\\[\\[faults")
  if(faults AND NOT TEST scenario.${name})
    add_scenario_test(${name} 32 EXTENDED SERIAL DISK)
  endif()
endforeach()
set_tests_properties(scenario.soak PROPERTIES TIMEOUT 2400)
