heddle_add_unit_test(ledger
  SOURCES recovery_test.cpp rocksdb_disk_test.cpp storage_test.cpp summary_audit_test.cpp
          verifier_test.cpp
  LIBRARIES heddle_chunk_fixtures heddle_rocksdb_disk heddle_verifier)
heddle_add_unit_test(storage_limit SOURCES storage_limit_test.cpp LIBRARIES heddle_simulated_cluster)
heddle_add_unit_test(storage_group
  SOURCES storage_group_test.cpp
  LIBRARIES heddle_chunk_fixtures heddle_simulated_cluster)
target_link_libraries(storage_group_test PRIVATE gmock)
