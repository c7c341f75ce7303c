# Builds the reference workload with heddle-c++ into build/examples, and with plain -O2 into
# build/examples/native.

set(programs
  buffer_pool commit_index deduplication epoch_reclamation failover hazard_pointer lease_table
  log_append log_shipping mpmc_ring seqlock work_stealing)

add_custom_target(examples ALL)
add_custom_target(demo_examples)

# add_instrumented_example(NAME PROGRAM [OPTIONS...]) builds tests/PROGRAM_test.cpp as NAME.
function(add_instrumented_example name program)
  set(source ${CMAKE_CURRENT_SOURCE_DIR}/tests/${program}_test.cpp)
  add_custom_command(OUTPUT ${name}
    COMMAND heddle-c++ -std=c++20 -O2 -pthread -I${CMAKE_CURRENT_SOURCE_DIR} ${ARGN} ${source}
            -MMD -MF ${name}.d -o ${name}
    DEPENDS heddle-c++ ${source}
    DEPFILE ${name}.d
    VERBATIM)
  add_custom_target(example_${name} DEPENDS ${name})
  add_dependencies(examples example_${name})
endfunction()

foreach(program IN LISTS programs)
  add_instrumented_example(${program}_test ${program})
  add_executable(native_${program} EXCLUDE_FROM_ALL tests/${program}_test.cpp)
  target_include_directories(native_${program} PRIVATE .)
  target_compile_options(native_${program} PRIVATE -O2 -UNDEBUG)
  target_link_libraries(native_${program} PRIVATE heddle_options Threads::Threads)
  set_target_properties(native_${program} PROPERTIES
    OUTPUT_NAME ${program}_test RUNTIME_OUTPUT_DIRECTORY native)
  add_dependencies(examples native_${program})
endforeach()

add_instrumented_example(commit_index_bug commit_index -DSEEDED_BUG=kUnsortedQuorum)
add_instrumented_example(log_append_bug log_append -DSEEDED_BUG=kLostAppend)
add_instrumented_example(seqlock_bug seqlock -DSEEDED_BUG=kTornRead)
add_instrumented_example(hazard_pointer_bug hazard_pointer -DSEEDED_BUG=kUnvalidatedHazard)
add_instrumented_example(epoch_reclamation_bug epoch_reclamation -DSEEDED_BUG=kReaderCountOverflow)

add_dependencies(demo_examples example_commit_index_test example_log_append_test example_seqlock_bug)
