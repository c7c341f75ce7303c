# libFuzzer targets. They need Clang; scripts/fuzz.sh configures, builds and runs them.
foreach(name chunk prefix record)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cpp)
  target_link_libraries(${name}_fuzzer PRIVATE heddle_test_support heddle_audit heddle_ledger xxhash)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
endforeach()

add_executable(write_fuzz_corpus EXCLUDE_FROM_ALL write_fuzz_corpus.cpp)
target_link_libraries(write_fuzz_corpus PRIVATE heddle_chunk_fixtures)
