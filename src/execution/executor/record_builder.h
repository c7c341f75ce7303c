// Turns the runtime's results into records: symbolizes findings and applies suppressions.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "execution/executor/control_schedules.h"
#include "execution/executor/root_recovery.h"
#include "execution/executor/symbolizer.h"
#include "runtime_api/messages.h"

namespace heddle {

inline constexpr size_t kMaxRecordTextBytes = 2000;

// Records hold bounded, valid UTF-8, whatever the program put into its messages.
std::string make_record_text(std::string_view text, size_t max_bytes = kMaxRecordTextBytes);

struct ResolvedFinding {
  Finding finding;
  std::string suppression;  // The rule that suppresses the finding, if any.
};

class RecordBuilder {
 public:
  // The arguments must outlive this object. `replay_process` runs the control schedules.
  RecordBuilder(Symbolizer& symbolizer, const Manifest& manifest, TestProcess& replay_process);

  // Moves the switch points out of `result`, and gives its findings their verdict on timing. Throws
  // kUnavailable unless its status is kExecuted, kDiverged or kRefused. A schedule that exceeds a
  // limit is blocked, and no hang, if it is the root or if the root, in an earlier call, has
  // approached that limit. For a recovery run, so does RootRecovery. A limit of CPU time blocks any
  // schedule.
  Record build_record(Prefix prefix, runtime_api::ScheduleResult& result);

  // The reference is valid until the next call.
  const ResolvedFinding& resolve_finding(const runtime_api::RawFinding& raw);

  ControlSchedules& get_control_schedules() { return control_schedules_; }

 private:
  std::optional<std::string> classify_timing(const Prefix& prefix,
                                             runtime_api::ScheduleResult& result);
  std::string find_timing_suppression(const runtime_api::ScheduleResult& result);
  Record make_blocked_record(Prefix prefix, std::string cause,
                             const runtime_api::ScheduleResult& result);
  ResolvedFinding symbolize_finding(const runtime_api::RawFinding& raw);
  bool matches_site(const std::string& rule, const runtime_api::FindingSite& site);
  std::string find_matching_rule(std::span<const std::string> rules,
                                 const runtime_api::RawFinding& raw);
  // Only among the rules and attributes of the user.
  std::string find_suppression(const runtime_api::RawFinding& raw);
  // Returns the cause for which the schedule is blocked if its recovery run cannot be judged.
  std::optional<std::string> classify_recovery_failure(const Prefix& prefix,
                                                       const runtime_api::ScheduleResult& result);
  std::string describe_long_schedule(const char* evidence,
                                     const runtime_api::ScheduleResult& result);
  std::string describe_failure_after_absent_paths(std::string_view subject,
                                                  const std::vector<std::string>& paths,
                                                  const runtime_api::ScheduleResult& result);
  std::vector<std::string> locate_stacks(const std::vector<runtime_api::Stack>& stacks);
  std::string locate_race(const runtime_api::RawFinding& raw);

  Symbolizer& symbolizer_;
  const std::vector<std::string>& suppressions_;
  std::vector<std::string> race_rules_;
  std::vector<std::string> leak_rules_;
  std::vector<std::string> uninitialized_rules_;
  TestProcess& replay_process_;
  ControlSchedules control_schedules_;
  std::unordered_map<std::string, ResolvedFinding> findings_by_encoding_;
  // By the stack and the object of a site, and then by the rule.
  std::map<std::pair<runtime_api::Stack, uint64_t>, std::map<std::string, bool>> rule_matches_;
  std::map<runtime_api::Stack, std::string> locations_by_stack_;
  std::optional<uint8_t> root_approached_limits_;
  std::optional<RootRecovery> root_recovery_;  // Measured on its first use.
  bool root_fails_after_absent_path_ = false;
};

Record make_diverged_record(Prefix prefix, Divergence divergence);

}  // namespace heddle
