# The target holdout builds the programs of this directory's suites into build/bench/holdout.
include(${PROJECT_SOURCE_DIR}/cmake/Workload.cmake)

add_custom_target(holdout)
foreach(source IN ITEMS fourier_transform_test.cpp graph_query_test.c inverted_index_test.cpp
                        order_book_test.cpp thread_pool_test.cpp
                        change_feed_test.cpp gossip_membership_test.cpp replica_scrubber_test.cpp
                        two_phase_commit_test.cpp
                        fresh/backup_pipeline_test.cpp fresh/merkle_repair_test.cpp
                        fresh/page_cache_test.c fresh/paxos_log_test.cpp
                        fresh/versioned_accounts_test.cpp fresh/table_compaction_test.cpp)
  cmake_path(GET source STEM name)
  heddle_add_instrumented_program(holdout ${name} ${source})
  heddle_add_native_program(holdout ${name} ${source})
endforeach()
