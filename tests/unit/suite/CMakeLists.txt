heddle_add_unit_test(suite SOURCES suite_test.cpp LIBRARIES heddle_suite)
