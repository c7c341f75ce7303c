heddle_add_unit_test(explorer
  SOURCES estimator_test.cpp tree_walk_test.cpp
  LIBRARIES heddle_explorer heddle_test_support)
