set(scheduler_sources backoff_loops.cpp deadlines.cpp fairness.cpp
  ineffective_yields.cpp polling_loops.cpp repeated_steps.cpp spin_detector.cpp time_slices.cpp
  ../detect/happens_before.cpp
  ../model/atomic.cpp ../model/atomic_cells.cpp ../model/memory_deviations.cpp
  ../model/mixed_size_history.cpp ../model/observed_stores.cpp ../model/deviation_offers.cpp
  ../model/large_atomic.cpp
  ../model/store_visibility.cpp ../model/virtual_clock.cpp ../support/hash.cpp)
list(TRANSFORM scheduler_sources PREPEND ${PROJECT_SOURCE_DIR}/src/runtime/host/scheduler/)
heddle_add_unit_test(scheduler
  SOURCES fairness_test.cpp fingerprint_test.cpp host_memory.cpp loops_test.cpp
    result_limit_test.cpp spin_detector_test.cpp time_test.cpp ${scheduler_sources})
target_compile_options(scheduler_test PRIVATE -march=x86-64-v3)
