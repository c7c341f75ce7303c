heddle_add_component(client
  SOURCES baseline.cpp client.cpp cluster_connection.cpp node_queries.cpp program_transfer.cpp
          report_queries.cpp
          storage_drain.cpp
  LIBRARIES heddle_ledger heddle_program heddle_proto heddle_run heddle_verifier)
# The files share large headers, so one translation unit compiles several times faster.
set_target_properties(heddle_client PROPERTIES UNITY_BUILD ON)
