function(add_model_test name expected_result)
  add_test(NAME model.${name} COMMAND ${PROJECT_SOURCE_DIR}/models/check_model.sh ${expected_result} -DMAX_TERM=2 ${ARGN})
  set_tests_properties(model.${name} PROPERTIES TIMEOUT 900)
endfunction()

add_model_test(RestartRuleIsSafe safe)
add_model_test(FailsWithoutRestartRule violation -DWITHOUT_RESTART_RULE)
add_model_test(FailsWithoutCatchUp violation -DWITHOUT_CATCH_UP)
add_model_test(FailsWithoutCastVote violation -DWITHOUT_CAST_VOTE)
add_model_test(FailsWithoutLearnerAnswers violation -DWITHOUT_LEARNER_ANSWERS)
add_model_test(FailsWithoutRemovingLearner violation -DWITHOUT_REMOVING_LEARNER)
add_model_test(FailsIfAVoterSkipsAnswers violation -DWITH_VOTER_SKIPPING_ANSWERS)

set(survivor_bounds -DFIRST_FOLLOWER=2 -DMAX_LOST_COUNT=2 -DMAX_ROLLBACK_COUNT=0)
add_model_test(SurvivorRuleIsSafe safe ${survivor_bounds})
add_model_test(FailsWithoutSurvivorElectors violation ${survivor_bounds} -DWITHOUT_SURVIVOR_ELECTORS)
add_model_test(FailsWithoutSkippedTerms violation ${survivor_bounds} -DWITHOUT_SKIPPED_TERMS)
add_model_test(FailsWithoutCreatedVersion violation -DFIRST_FOLLOWER=2 -DMAY_RECREATE -DROLLS_BACK_LAST
               -DWITHOUT_CREATED_VERSION)
