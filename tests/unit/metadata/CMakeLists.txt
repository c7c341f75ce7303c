heddle_add_unit_test(metadata
  SOURCES metadata_store_test.cpp
  LIBRARIES heddle_cluster_config heddle_durable_metadata)
