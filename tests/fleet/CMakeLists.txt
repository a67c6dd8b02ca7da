add_test(NAME fleet.small COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_small_fleet.sh $<TARGET_FILE:tracksplit>)
set_tests_properties(fleet.small PROPERTIES LABELS "fault_scenario;extended" PROCESSORS 4 SKIP_RETURN_CODE 77 TIMEOUT 400)
