heddle_add_component(schedule
  SOURCES key_range.cpp outcome.cpp prefix.cpp tree.cpp
  LIBRARIES fmt::fmt)
