add_component_test(simulation tracksplit_admin tracksplit_simulated_cluster)

if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES sanitize)
  set(suites UnitLoss AbsentMajority LossyRestore ResumeAfterTakeover SpareCopy LateReplay DoubleRestore CutOffSurvivor
             LaggingSource OperatorEnd SurvivingCopy LaggingReplica)
  list(JOIN suites "Test.*:*" filter)
  add_test(NAME simulation.three_copy_takeovers COMMAND simulation_test "--gtest_filter=*${filter}Test.*")
  set_tests_properties(simulation.three_copy_takeovers PROPERTIES ENVIRONMENT PAYLOAD_COPIES=3 TIMEOUT 600 COST 100)
endif()
