heddle_add_unit_test(ledger
  SOURCES rocksdb_disk_test.cpp storage_test.cpp verifier_test.cpp
  LIBRARIES heddle_chunk_fixtures heddle_rocksdb_disk heddle_verifier)
