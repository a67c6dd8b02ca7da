add_test(NAME layers.check COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/check_layers_test.py)
