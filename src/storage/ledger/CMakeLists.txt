pkg_check_modules(absl_flat_hash_set REQUIRED IMPORTED_TARGET absl_flat_hash_set)
heddle_add_component(ledger
  SOURCES artifact_transfer.cpp catalog_client.cpp catalog_feed.cpp catalog_replica.cpp
          chunk_copy.cpp chunk_feed.cpp chunk_write.cpp epoch.cpp group_drain.cpp group_feed.cpp
          ledger_client.cpp local_replica.cpp replica_groups.cpp replica_set.cpp storage_map.cpp
          object.cpp object_fetch.cpp object_store.cpp origin_check.cpp peer_merger.cpp
          quorum_write.cpp recovery_state.cpp run_copy.cpp space_reclamation.cpp storage_node.cpp
          storage_status.cpp store_salvage.cpp store_verification.cpp summary_codec.cpp
          write_access.cpp
  LIBRARIES heddle_base heddle_chunk heddle_proto)
target_link_libraries(heddle_ledger PRIVATE ${absl_flat_hash_set_LINK_LIBRARIES})

pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
heddle_add_component(rocksdb_disk
  SOURCES chunk_files.cpp incremental_compaction.cpp rocksdb_disk.cpp table_salvage.cpp
          unverified_store.cpp write_sequence.cpp
  LIBRARIES heddle_base heddle_proto heddle_schedule)
target_link_libraries(heddle_rocksdb_disk PRIVATE ${rocksdb_LINK_LIBRARIES})
