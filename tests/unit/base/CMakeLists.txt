heddle_add_unit_test(base SOURCES base_test.cpp control_group_test.cpp LIBRARIES heddle_base)
