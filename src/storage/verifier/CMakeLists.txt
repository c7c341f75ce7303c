# The part that does no I/O.
heddle_add_component(audit
  SOURCES audit_plan.cpp audit_result.cpp chunk_set.cpp exception_groups.cpp listing_writer.cpp
          record_merger.cpp tree_auditor.cpp
  LIBRARIES heddle_chunk)

heddle_add_component(verifier
  SOURCES chunk_stream.cpp count_correction.cpp coverage_index.cpp overlap.cpp piece_index.cpp
          program_coverage.cpp result_builder.cpp program_result.cpp run_timing.cpp
          run_verifier.cpp segmented_audit.cpp summary_audit.cpp
  LIBRARIES heddle_audit heddle_ledger)
