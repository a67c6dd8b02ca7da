add_test(NAME audit.checker COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/audit_checker_test.py)

add_test(NAME audit.cluster COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_audit.py $<TARGET_FILE:tracksplit>)
set_tests_properties(audit.cluster PROPERTIES LABELS fault_scenario PROCESSORS 4 TIMEOUT 900)

add_test(NAME audit.fleet COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_audit.py $<TARGET_FILE:tracksplit> --fleet)
# COST starts it first: it is the longest of the fault scenarios.
set_tests_properties(audit.fleet PROPERTIES LABELS fault_scenario PROCESSORS 6 TIMEOUT 900 COST 100)

add_test(NAME audit.media_checker COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/media_checker_test.py)
add_test(NAME audit.quorum_loss COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/quorum_loss_test.py)

add_test(NAME audit.media
         COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_audit.py $<TARGET_FILE:tracksplit> --media --round-count 0)
set_tests_properties(audit.media PROPERTIES LABELS fault_scenario PROCESSORS 6 TIMEOUT 900)
