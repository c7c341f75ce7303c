heddle_add_unit_test(rpc
  SOURCES accept_pacer_test.cpp local_transport_test.cpp mock_name_server.cpp transport_test.cpp
  LIBRARIES heddle_cluster_config heddle_test_support)
