heddle_add_component(explorer
  SOURCES estimator.cpp marginal_cost.cpp sample_walk.cpp schedule_cost.cpp subtree_size.cpp
          tree_walk.cpp
  LIBRARIES heddle_schedule)
