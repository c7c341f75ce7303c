heddle_add_unit_test(coordinator
  SOURCES catalog_test.cpp failure_test.cpp lifecycle_test.cpp scheduling_test.cpp
          stale_state_test.cpp baseline_test.cpp subtree_order_test.cpp timing_test.cpp
          listing_test.cpp
  LIBRARIES heddle_simulated_cluster)
set_target_properties(coordinator_test PROPERTIES UNITY_BUILD ON)

heddle_add_unit_test(batch SOURCES batch_test.cpp LIBRARIES heddle_simulated_cluster)
heddle_add_unit_test(recovery SOURCES recovery_test.cpp LIBRARIES heddle_simulated_cluster)
heddle_add_unit_test(size_limit SOURCES size_limit_test.cpp LIBRARIES heddle_simulated_cluster)
heddle_add_unit_test(deepening SOURCES deepening_test.cpp LIBRARIES heddle_simulated_cluster)
heddle_add_unit_test(peak_load SOURCES peak_load_test.cpp LIBRARIES heddle_simulated_cluster)
heddle_add_unit_test(stall SOURCES stall_test.cpp LIBRARIES heddle_simulated_cluster)
target_link_libraries(stall_test PRIVATE gmock)
heddle_add_unit_test(artifact_cache
  SOURCES artifact_cache_test.cpp LIBRARIES heddle_simulated_cluster)
heddle_add_unit_test(pool SOURCES pool_test.cpp LIBRARIES heddle_simulated_cluster)
heddle_add_unit_test(overload SOURCES overload_test.cpp LIBRARIES heddle_simulated_cluster)
heddle_add_unit_test(faulty_worker SOURCES faulty_worker_test.cpp LIBRARIES heddle_simulated_cluster)
heddle_add_unit_test(team
  SOURCES team_test.cpp LIBRARIES heddle_chunk_fixtures heddle_simulated_cluster)
