add_test(NAME ci.scripts COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/scripts_test.py)
