heddle_add_unit_test(rpc
  SOURCES local_transport_test.cpp mock_name_server.cpp transport_test.cpp
  LIBRARIES heddle_cluster_config heddle_test_support)
