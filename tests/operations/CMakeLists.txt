foreach(name dashboard_page dashboard_cluster dashboard_faults dashboard_timeline encoder_diagnosis late_hops webhook)
  add_test(NAME operations.${name} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  set_tests_properties(operations.${name} PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 600 ENVIRONMENT_MODIFICATION
    "PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tools/player_bench;TRACKSPLIT_PROGRAM=set:$<TARGET_FILE:tracksplit>")
endforeach()
set_property(TEST operations.dashboard_faults operations.dashboard_timeline PROPERTY LABELS fault_scenario extended)
set_property(TEST operations.late_hops PROPERTY LABELS fault_scenario)

add_test(NAME operations.event_groups COMMAND node --test ${CMAKE_CURRENT_SOURCE_DIR}/event_groups_test.mjs)
