set(host_sources
  detect/happens_before.cpp detect/race_filter.cpp
  detect/access_log.cpp detect/conflicting_bytes.cpp detect/freed_memory.cpp
  detect/page_histories.cpp
  machine/memo/image_matching.cpp machine/memo/page_store.cpp machine/memo/page_update.cpp
  machine/memo/region_image.cpp machine/memo/shared_store.cpp machine/memo/versioned_memory.cpp
  machine/memo/entry_sizes.cpp machine/memo/segment_cache.cpp machine/memo/segment_entry.cpp
  shadow/sparse_byte_set.cpp machine/tape/tape_comparison.cpp machine/tape/tape_store.cpp
  machine/prediction/conflict_finder.cpp shadow/segment_accesses.cpp server/run_ahead.cpp shadow/bulk_accesses.cpp
  shadow/access_union.cpp shadow/touch_page.cpp support/block_heap.cpp support/hash.cpp
  support/system.cpp)
list(TRANSFORM host_sources PREPEND ${PROJECT_SOURCE_DIR}/src/runtime/host/)
heddle_add_unit_test(memoization SOURCES ${host_sources}
  access_union_test.cpp block_heap_test.cpp conflict_finder_test.cpp prediction_policy_test.cpp
  division_policy_test.cpp race_filter_test.cpp segment_cache_test.cpp
  run_ahead_test.cpp runtime_environment.cpp shared_store_test.cpp undo_log_test.cpp
  tape_test.cpp versioned_memory_test.cpp
  LIBRARIES heddle_schedule)
target_compile_options(memoization_test PRIVATE -march=x86-64-v3 -Wno-psabi)
