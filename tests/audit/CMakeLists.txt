# Debian's interpreter, because another one on PATH would lack python3-wsproto.
set(python /usr/bin/python3 -B)
add_test(NAME audit.checker COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/audit_checker_test.py)
add_test(NAME audit.media_checker COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/media_checker_test.py)
add_test(NAME audit.shortage_checker COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/shortage_checker_test.py)
add_test(NAME audit.quorum_loss COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/quorum_loss_test.py)
add_test(NAME audit.shim COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/shim_test.py $<TARGET_FILE:tracksplit>)

set(run_audit ${python} ${CMAKE_CURRENT_SOURCE_DIR}/run_audit.py $<TARGET_FILE:tracksplit>)
add_test(NAME audit.cluster COMMAND ${run_audit})
add_test(NAME audit.failover COMMAND ${run_audit} --failover --credentials)
add_test(NAME audit.failover_two_copies COMMAND ${run_audit} --failover --credentials --two-copies)
add_test(NAME audit.noisy COMMAND ${run_audit} --noisy)
set_tests_properties(audit.cluster audit.failover audit.failover_two_copies audit.noisy
                     PROPERTIES LABELS fault_scenario PROCESSORS 4 TIMEOUT 900)

add_test(NAME audit.fleet COMMAND ${run_audit} --fleet)
# COST starts it first: it is the longest of the fault scenarios.
set_tests_properties(audit.fleet PROPERTIES LABELS fault_scenario PROCESSORS 6 TIMEOUT 900 COST 100)

add_test(NAME audit.media COMMAND ${run_audit} --media --round-count 0)
set_tests_properties(audit.media PROPERTIES LABELS fault_scenario PROCESSORS 6 TIMEOUT 900)

add_test(NAME audit.majority COMMAND ${run_audit} --majority)
add_test(NAME audit.majority_two_copies COMMAND ${run_audit} --majority --two-copies)
add_test(NAME audit.shortage COMMAND ${run_audit} --shortage)
set_tests_properties(audit.majority audit.majority_two_copies audit.shortage
                     PROPERTIES LABELS "fault_scenario;extended" PROCESSORS 4 TIMEOUT 900)
# It measures the disk's write rate, which is zero on a tmpfs.
set_tests_properties(audit.shortage PROPERTIES RUN_SERIAL ON LABELS "fault_scenario;extended;disk")
