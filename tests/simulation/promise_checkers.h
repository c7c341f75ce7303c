// Checks one answer that a client received about one program. The expected values come from the
// program's model and the disks' history, never from the explorer or the verifier.
#pragma once

#include "simulation/ledger_history.h"
#include "storage/verifier/program_result.h"
#include "support/synthetic_executor.h"

namespace heddle {

// The output of `heddle schedules` and `heddle unexplored` for one sealed result.
struct SealedListings {
  std::string schedules;
  std::string unexplored;
};

class PromiseChecker {
 public:
  // The answer must reflect the first `required_acknowledgement_count` acknowledgements.
  PromiseChecker(const std::vector<Record>& expected_records, const TreeLimits& limits,
                 const DurableRecords& durable_records, uint64_t required_acknowledgement_count);

  void check_result(const ProgramResult& result) const;
  // For results that omit no stored record.
  void check_exact_result(const ProgramResult& result) const;
  void check_schedule_listing(std::string_view listing) const;
  void check_sealed_result(const ProgramResult& result, const SealedListings& listings) const;

 private:
  struct ScheduleState {
    const Record* expected = nullptr;
    const ScheduleState* parent = nullptr;
    bool is_durable = false;
    bool is_divergent = false;      // Its durable records conflict, or one of them diverged.
    bool may_be_excluded = false;   // It or an ancestor is divergent.
    bool must_be_excluded = false;  // The same, by the required acknowledgements alone.
    bool must_be_counted = false;
  };

  std::vector<uint64_t> count_by_preemptions(auto is_counted) const;
  std::set<Prefix> parse_schedule_listing(std::string_view listing) const;

  void check_majority_storage(const ProgramResult& result) const;
  void check_completeness(const ProgramResult& result) const;
  void check_bugs_and_divergences(const ProgramResult& result) const;
  void check_unexplored_listing(const ProgramResult& result, const std::set<Prefix>& explored,
                                std::string_view listing) const;
  void check_bug_groups(const ProgramResult& result, const std::set<Prefix>& explored) const;

  const uint32_t bound_;
  std::map<Prefix, ScheduleState> schedules_;
};

// Checks P4 for `bug`, which may also be a sample's.
void check_bug_reproduces(const BugGroup& bug, const Record& expected);

}  // namespace heddle
