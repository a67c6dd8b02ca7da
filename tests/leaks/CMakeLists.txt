foreach(name Privacy Access Cdn)
  add_test(NAME leaks.${name}
           COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/leak_test.py $<TARGET_FILE:tracksplit> ${name}Test)
  set_tests_properties(leaks.${name} PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 900
                       ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tools/player_bench)
endforeach()
