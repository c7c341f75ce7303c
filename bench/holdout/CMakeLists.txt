# The target holdout builds the programs of this directory's suites into build/bench/holdout.
include(${PROJECT_SOURCE_DIR}/cmake/Workload.cmake)

add_custom_target(holdout)
foreach(source IN ITEMS fourier_transform_test.cpp graph_query_test.c inverted_index_test.cpp
                        order_book_test.cpp thread_pool_test.cpp
                        change_feed_test.cpp gossip_membership_test.cpp replica_scrubber_test.cpp
                        two_phase_commit_test.cpp)
  cmake_path(GET source STEM name)
  heddle_add_instrumented_program(holdout ${name} ${source})
  heddle_add_native_program(holdout ${name} ${source})
endforeach()

foreach(name IN ITEMS blob_collection_test causal_delivery_test consumer_group_test
                      lock_manager_test metric_rollup_test online_index_test)
  heddle_add_instrumented_program(holdout ${name} fresh/${name}.cpp)
  heddle_add_native_program(holdout ${name} fresh/${name}.cpp)
endforeach()
