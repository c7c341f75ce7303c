heddle_add_component(schedule
  SOURCES best_examples.cpp fault_names.cpp key_range.cpp prefix.cpp signature.cpp tree.cpp
  LIBRARIES fmt::fmt)
