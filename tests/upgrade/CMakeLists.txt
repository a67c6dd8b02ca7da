# Not a CTest test, because it compiles the program a second time.
add_custom_target(check_upgrade COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_upgrade.sh ${PROJECT_BINARY_DIR})
add_dependencies(check_upgrade cluster_test)
