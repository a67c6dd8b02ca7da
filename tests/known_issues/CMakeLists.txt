file(GLOB case_paths CONFIGURE_DEPENDS cases/*.py)
foreach(path IN LISTS case_paths)
  cmake_path(GET path STEM name)
  add_test(NAME known_issue.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_case.sh $<TARGET_FILE:tracksplit> ${name})
  set_tests_properties(known_issue.${name} PROPERTIES LABELS "fault_scenario;known_issue" PROCESSORS 4
                                                      PROCESSOR_AFFINITY ON SKIP_RETURN_CODE 77 TIMEOUT 600)
endforeach()
