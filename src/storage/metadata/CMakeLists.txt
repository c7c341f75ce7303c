heddle_add_component(metadata SOURCES memory_metadata_store.cpp)

# Apart from heddle_metadata, so that simulations link without gRPC.
heddle_add_component(durable_metadata
  SOURCES etcd_metadata_store.cpp metadata_file.cpp
  LIBRARIES heddle_metadata heddle_proto heddle_rpc)
