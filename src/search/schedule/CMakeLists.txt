heddle_add_component(schedule
  SOURCES best_examples.cpp key_range.cpp outcome.cpp prefix.cpp tree.cpp
  LIBRARIES fmt::fmt)
