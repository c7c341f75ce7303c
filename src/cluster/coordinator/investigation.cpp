#include "cluster/coordinator/investigation.h"

#include <algorithm>

namespace heddle {
namespace {

constexpr uint32_t kMaxTrialCount = 128;
constexpr uint32_t kMaxFailedTrialCount = 8;
constexpr uint32_t kMaxEqualTrialCount = 32;
constexpr size_t kMaxEqualRecordCount = 2'048;

}  // namespace

bool Investigation::accepts_program(uint32_t program_index) const {
  return faulty_program_indexes_.size() >= kMinFaultyProgramCount ||
         !faulty_program_indexes_.contains(program_index);
}

bool Investigation::record_trial(const CheckedRange& range, const TrialReports& reports) {
  ++trial_count_;
  next_range_.reset();
  size_t record_count = SIZE_MAX;
  for (const TrialReport& report : reports) {
    record_count = std::min(record_count, report.record_hashes.size());
  }
  if (record_count == 0) {
    ++failed_trial_count_;
    return true;
  }
  // Whether the two workers other than `index` agree.
  const auto do_others_agree = [&](size_t index) {
    return std::equal(reports[(index + 1) % 3].record_hashes.begin(),
                      reports[(index + 1) % 3].record_hashes.begin() + record_count,
                      reports[(index + 2) % 3].record_hashes.begin());
  };
  if (do_others_agree(0) && do_others_agree(1)) {
    ++equal_trial_count_;
    equal_record_count_ += record_count;
    return true;
  }
  for (size_t index = 0; index < reports.size(); ++index) {
    if (!do_others_agree(index) || !suspects_.contains(reports[index].worker_name)) continue;
    record_fault(range, reports[index].worker_name);
    return true;
  }
  --score_;
  faulty_program_indexes_.erase(range.program_index);
  return false;
}

// A fault may depend on the schedule, so a range that has shown it is used until it no longer does.
void Investigation::record_fault(const CheckedRange& range, const std::string& worker_name) {
  suspects_ = {worker_name};
  ++score_;
  equal_trial_count_ = equal_record_count_ = 0;
  faulty_program_indexes_.insert(range.program_index);
  if (accepts_program(range.program_index)) next_range_ = range;
}

bool Investigation::has_found_fault() const {
  return score_ >= kFaultyScore && faulty_program_indexes_.size() >= kMinFaultyProgramCount;
}

bool Investigation::is_abandoned() const {
  return score_ < 0 || trial_count_ >= kMaxTrialCount ||
         failed_trial_count_ >= kMaxFailedTrialCount || equal_trial_count_ >= kMaxEqualTrialCount ||
         equal_record_count_ >= kMaxEqualRecordCount;
}

}  // namespace heddle
