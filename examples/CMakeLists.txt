# Builds the reference workload with heddle-c++ into build/examples, and with plain -O2 into
# build/examples/native.
include(${PROJECT_SOURCE_DIR}/cmake/Workload.cmake)

add_custom_target(examples ALL)
foreach(program IN ITEMS buffer_pool commit_index deduplication epoch_reclamation failover
                         hazard_pointer lease_table log_append log_shipping mpmc_ring seqlock
                         work_stealing)
  heddle_add_instrumented_program(examples ${program}_test tests/${program}_test.cpp)
  heddle_add_native_program(examples ${program}_test tests/${program}_test.cpp)
endforeach()

foreach(program IN ITEMS anti_entropy block_cache compaction erasure_coding multipart_upload
                         ordered_index request_timers snapshot_isolation socket_replication
                         state_machine write_ahead_log)
  heddle_add_instrumented_program(examples ${program}_test storage/${program}_test.cpp)
  heddle_add_native_program(examples ${program}_test storage/${program}_test.cpp)
endforeach()
heddle_add_instrumented_program(examples segment_compression_test
  storage/segment_compression_test.cpp -lzstd)
heddle_add_native_program(examples segment_compression_test storage/segment_compression_test.cpp)
target_link_libraries(native_segment_compression_test PRIVATE zstd)

foreach(program IN ITEMS chain_replication crdt_merge group_commit hinted_handoff raft_log
                         read_repair shard_rebalancing snapshot_transfer)
  heddle_add_instrumented_program(examples ${program}_test replicated_storage/${program}_test.cpp)
  heddle_add_native_program(examples ${program}_test replicated_storage/${program}_test.cpp)
endforeach()

# spdlog formats with fmt, which is instrumented only if it is compiled from its headers.
foreach(program IN ITEMS async_logger concurrent_queue)
  heddle_add_instrumented_program(examples ${program}_test libraries/${program}_test.cpp
    -DFMT_HEADER_ONLY)
  heddle_add_native_program(examples ${program}_test libraries/${program}_test.cpp)
  target_compile_definitions(native_${program}_test PRIVATE FMT_HEADER_ONLY)
endforeach()

foreach(program IN ITEMS datagram_replication group_commit_log term_file)
  heddle_add_instrumented_program(examples ${program} faults/${program}.cpp)
endforeach()

heddle_add_instrumented_program(examples process_failover processes/failover.cpp)
heddle_add_native_program(examples process_failover processes/failover.cpp)

function(add_seeded_bug program bug)
  heddle_add_instrumented_program(examples ${program}_bug tests/${program}_test.cpp
    -DSEEDED_BUG=${bug})
endfunction()

add_seeded_bug(commit_index kUnsortedQuorum)
add_seeded_bug(log_append kLostAppend)
add_seeded_bug(seqlock kTornRead)
add_seeded_bug(hazard_pointer kUnvalidatedHazard)
add_seeded_bug(epoch_reclamation kReaderCountOverflow)

add_custom_target(demo_examples)
add_dependencies(demo_examples
  example_commit_index_test example_log_append_test example_seqlock_bug)
