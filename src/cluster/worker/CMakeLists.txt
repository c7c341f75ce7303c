heddle_add_component(worker
  SOURCES artifact_cache.cpp batch_execution.cpp batch_item_execution.cpp
          check_execution.cpp check_runner.cpp coordinator_link.cpp
          execution_slot.cpp range_execution.cpp sample_interleaver.cpp shared_ancestors.cpp
          slot_timer.cpp spool.cpp worker.cpp worker_environment.cpp
  LIBRARIES heddle_chunk heddle_explorer heddle_ledger heddle_program heddle_proto heddle_run)

heddle_add_component(system_environment
  SOURCES system_environment.cpp
  LIBRARIES heddle_base heddle_executor heddle_program)
# The files share large headers, so one translation unit compiles several times faster.
set_target_properties(heddle_worker PROPERTIES UNITY_BUILD ON)
