# Optimized, unlike the tests, because benchmarks and experiments use them too.
heddle_add_component(test_support
  SOURCES memory_disk.cpp simulated_network.cpp synthetic_executor.cpp
  LIBRARIES heddle_schedule)
target_include_directories(heddle_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
set_target_properties(heddle_test_support PROPERTIES EXCLUDE_FROM_ALL ON)

heddle_add_component(chunk_fixtures
  SOURCES chunk_fixtures.cpp
  LIBRARIES heddle_chunk heddle_test_support)
set_target_properties(heddle_chunk_fixtures PROPERTIES EXCLUDE_FROM_ALL ON)

heddle_add_component(simulated_cluster
  SOURCES remote_metadata_store.cpp simulated_cluster.cpp simulated_environment.cpp
  LIBRARIES heddle_client heddle_coordinator heddle_metadata heddle_test_support heddle_worker)
set_target_properties(heddle_simulated_cluster PROPERTIES EXCLUDE_FROM_ALL ON)

heddle_add_component(unit_test_main SOURCES unit_test_main.cpp LIBRARIES GTest::gtest)
set_target_properties(heddle_unit_test_main PROPERTIES EXCLUDE_FROM_ALL ON)
