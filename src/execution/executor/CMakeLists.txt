heddle_add_component(executor
  SOURCES auto_executor.cpp control_schedules.cpp dependency_redirection.cpp deviation_text.cpp finding_signature.cpp
          factory.cpp failure_location.cpp program_image.cpp record_builder.cpp
          replay_executor.cpp response_validation.cpp file_verifier.cpp binary_reader.cpp
          shared_cache_lane.cpp step_history.cpp memory_budget.cpp monitoring_executor.cpp
          schedule_shrinker.cpp shrinking_executor.cpp symbolizer.cpp test_process.cpp
          image_cache.cpp process_pool.cpp recovery_runner.cpp expected_deaths.cpp
          process_setup.cpp recovery_executor.cpp start_cache.cpp root_recovery.cpp
  LIBRARIES heddle_commands heddle_program heddle_sandbox heddle_schedule)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
target_link_libraries(heddle_executor PRIVATE PkgConfig::xxhash)

heddle_add_component(cases
  SOURCES cases/case_listing.cpp cases/case_runner.cpp cases/catch2_adapter.cpp
          cases/doctest_adapter.cpp cases/framework_detection.cpp cases/google_test_adapter.cpp
          cases/listing_adapter.cpp
  LIBRARIES heddle_executor)
