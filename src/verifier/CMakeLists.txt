# The part that does no I/O.
heddle_add_component(audit
  SOURCES chunk_set.cpp listing_writer.cpp record_merger.cpp tree_auditor.cpp
  LIBRARIES heddle_chunk)

heddle_add_component(verifier
  SOURCES chunk_stream.cpp overlap.cpp program_coverage.cpp program_result.cpp run_verifier.cpp
  LIBRARIES heddle_audit heddle_ledger)
