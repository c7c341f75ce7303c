// What a client has requested and been told about one run. It checks each answer on arrival.
#pragma once

#include <algorithm>

#include "cluster/run/run_report.h"
#include "simulation/promise_checkers.h"
#include "support/simulated_environment.h"

namespace heddle {

inline constexpr uint32_t kMaxSimulatedBound = 2;
inline constexpr uint32_t kMaxSimulatedSwitches = 3;

class RunHistory {
 public:
  RunHistory(std::string run_id, std::vector<SimulatedProgram> programs, RunOptions options,
             LedgerHistory& ledger);

  const std::string& get_run_id() const { return run_id_; }
  size_t get_program_count() const { return programs_.size(); }
  bool has_limited_switches() const {
    return std::ranges::all_of(programs_, [](const SimulatedProgram& program) {
      return program.limits.max_switches.has_value();
    });
  }
  bool is_sampling() const { return options_.sample.has_value(); }

  // `acknowledgement_count` is that of the ledger history when the request was sent.
  void check_report(const RunReport& report, bool is_exact, uint64_t acknowledgement_count);
  // The listing was requested after `report` was checked.
  void check_schedule_listing(const RunReport& report, uint32_t program_index,
                              std::string_view listing);
  // As check_schedule_listing, but the listing may be of a later generation than `report`.
  void check_listed_count(const RunReport& report, uint32_t program_index,
                          std::string_view listing);
  void check_sealed_listings(const RunReport& report, uint32_t program_index,
                             const SealedListings& listings);

  // Checks that a finished sampling run counts every sample that can run and does not diverge.
  void check_final_samples(const RunReport& report, uint32_t program_index,
                           const std::function<bool(const Prefix&)>& is_unrunnable) const;
  // Whether a late conflicting record must have reopened the sealed `report`.
  bool has_unreported_conflict(const RunReport& report);

  bool is_cancel_requested = false;  // Since the last confirmed resume.
  bool is_cancel_confirmed = false;  // Since the last requested resume.
  bool has_unconfirmed_resume = false;
  bool is_deletion_requested = false;  // Refused requests aside.
  bool is_kept_after_refusal = false;  // Its last deletion was refused, and none follows.
  bool is_deletion_confirmed = false;

 private:
  // The highest count of one program so far, by the prefixes that its answer flagged as diverged.
  using ReportedCounts = std::map<std::set<Prefix>, uint64_t>;

  PromiseChecker make_checker(const RunReport& report, uint32_t program_index);
  void check_sample_result(const RunReport& report, uint32_t program_index) const;
  void check_generation(const RunInfo& run);
  void check_stop_reason(const RunReport& report) const;
  void check_count_never_falls(uint32_t program_index, const std::set<Prefix>& flagged_prefixes,
                               uint64_t count) const;
  void record_count(uint32_t program_index, const std::set<Prefix>& flagged_prefixes,
                    uint64_t count);

  const std::string run_id_;
  const std::vector<SimulatedProgram> programs_;
  const RunOptions options_;
  LedgerHistory& ledger_;
  std::vector<std::vector<Record>> expected_records_;  // By program, up to kMaxSimulatedBound.
  // Every answer must reflect the chunks that were acknowledged while the run was known to explore.
  uint64_t required_acknowledgement_count_ = 0;
  std::vector<ReportedCounts> reported_counts_;
  std::optional<RunInfo> previous_run_;
};

}  // namespace heddle
