heddle_add_component(run
  SOURCES baseline_codec.cpp bug_comparison.cpp program_list.cpp run.cpp run_codec.cpp run_id.cpp
          pool_worker_id.cpp storage_discovery.cpp
  LIBRARIES heddle_base heddle_ledger heddle_proto heddle_schedule heddle_verifier)
