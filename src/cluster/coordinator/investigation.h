// Decides whether a conflict between two records is the fault of a worker.
//
// A trial runs one range on three workers: the suspects, and others chosen at random. If the
// program is nondeterministic, each of the three is equally likely to be the one that differs. A
// suspect gains a point when only it differs, and loses one after any other difference. A sound
// worker therefore reaches kFaultyScore before -1 with a probability of about 2 to the power of
// minus that score, however often the programs vary.
#pragma once

#include <array>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "search/schedule/key_range.h"
#include "search/schedule/pass.h"

namespace heddle {

// A covered range that can be run again.
struct CheckedRange {
  uint32_t program_index = 0;
  PassId pass;
  KeyRange range;
};

struct TrialReport {
  std::string worker_name;
  std::vector<uint64_t> record_hashes;  // Empty if the worker has failed.
};

using TrialReports = std::array<TrialReport, 3>;

class Investigation {
 public:
  static constexpr int kFaultyScore = 16;
  static constexpr size_t kMinFaultyProgramCount = 2;

  Investigation(CheckedRange conflict, std::set<std::string> suspects)
      : suspects_(std::move(suspects)), next_range_(std::move(conflict)) {}

  const std::set<std::string>& get_suspects() const { return suspects_; }
  // The range for the next trial. If there is none, any that accepts_program allows will do.
  const std::optional<CheckedRange>& get_next_range() const { return next_range_; }
  bool accepts_program(uint32_t program_index) const;
  bool is_first_trial() const { return trial_count_ == 0; }

  // Returns false if the reports differ in a way that no suspect explains.
  bool record_trial(const CheckedRange& range, const TrialReports& reports);

  // Whether the only suspect is faulty.
  bool has_found_fault() const;
  // Whether further trials are not worth their cost.
  bool is_abandoned() const;

 private:
  void record_fault(const CheckedRange& range, const std::string& worker_name);

  std::set<std::string> suspects_;
  std::optional<CheckedRange> next_range_;
  std::set<uint32_t> faulty_program_indexes_;  // Those in which only the suspect has differed.
  int score_ = 0;
  uint32_t trial_count_ = 0;
  uint32_t failed_trial_count_ = 0;
  // Since the suspect last differed.
  uint32_t equal_trial_count_ = 0;
  size_t equal_record_count_ = 0;
};

}  // namespace heddle
