heddle_add_component(coordinator
  SOURCES active_run.cpp batch_planner.cpp catalog.cpp catalog_entry.cpp catalog_migration.cpp
          coordinator.cpp demand_monitor.cpp estimate_requests.cpp maintenance_tasks.cpp membership.cpp placement.cpp
          program_queue.cpp program_state.cpp program_snapshot.cpp progress.cpp range_planner.cpp
          retry_policy.cpp run_planner.cpp run_service.cpp run_snapshot.cpp cluster_scheduler.cpp
          slot_assigner.cpp stall_monitor.cpp storage_manager.cpp
          subtree_selector.cpp upload_collector.cpp
          work_estimator.cpp worker_availability.cpp worker_registry.cpp
          investigation.cpp permissions.cpp result_checker.cpp
  LIBRARIES heddle_explorer heddle_ledger heddle_proto heddle_run heddle_verifier)
# The files share large headers, so one translation unit compiles several times faster.
set_target_properties(heddle_coordinator PROPERTIES UNITY_BUILD ON)
