heddle_add_component(verifier
  SOURCES chunk_set.cpp chunk_stream.cpp listing_writer.cpp overlap.cpp program_coverage.cpp
          program_result.cpp record_merger.cpp run_verifier.cpp tree_auditor.cpp
  LIBRARIES heddle_ledger)
