#include "execution/executor/record_builder.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "base/text.h"
#include "execution/executor/deviation_text.h"
#include "execution/executor/failure_location.h"
#include "execution/executor/finding_signature.h"
#include "execution/program/suppressions.h"
#include "runtime_api/wire.h"
#include "search/schedule/outcome.h"
#include "search/schedule/signature.h"

namespace heddle {
namespace {

constexpr size_t kMaxCachedFindingCount = 16'384;
// In libstdc++ 12, std::atomic<std::shared_ptr>::load unlocks with a relaxed operation. In 16,
// std::barrier loads its lazily allocated state with one. The standard promises the program that
// these are no races.
std::span<const std::string> get_standard_library_rules() {
  static const std::vector<std::string> kRules = {"race_top:bits/shared_ptr_atomic.h",
                                                  "race:_M_alloc_state"};
  return kRules;
}

// A read of a freed block can be intended, as in a lock-free stack that discards the value. A write
// or a second free corrupts the heap, which is a failure behind an accepted race and no part of it.
bool corrupts_heap(const runtime_api::RawFinding& raw) {
  using Role = runtime_api::FindingSite::Role;
  return raw.kind == Outcome::kUseAfterFree && raw.sites.size() > 1 &&
         (raw.sites[0].role == Role::kWrite || raw.sites[0].role == Role::kFree);
}

// One premature free gives a finding for each access to the object and for each block that it owns.
// Returns a key that those findings of one schedule share, or nothing if `raw` involves no free.
std::optional<std::string> make_premature_free_key(const runtime_api::RawFinding& raw) {
  constexpr auto kFree = runtime_api::FindingSite::Role::kFree;
  if (raw.sites.size() < 2 || (raw.sites[0].role != kFree && raw.sites[1].role != kFree)) {
    return std::nullopt;
  }
  return fmt::format("{} {} {}", raw.sites[0].thread, raw.sites[1].thread, raw.message);
}

// Describes the entries that `prefix` has at `step`.
std::string describe_forced_step(const Prefix& prefix, uint32_t step) {
  std::string text;
  for (const auto& [entry_step, choice] : prefix) {
    if (entry_step != step) continue;
    text += fmt::format("{}{}{} {}", text.empty() ? "" : " and ",
                        choice.is_deviation() ? "" : "a forced switch to ",
                        get_choice_kind_name(choice.get_kind()).description, choice.get_index());
  }
  return fmt::format("{} at step {}", text, step);
}

// The earlier lookups are in the records of the ancestors of `prefix`.
std::vector<std::string> list_absent_paths(const Prefix& prefix,
                                           const runtime_api::ScheduleResult& result) {
  std::vector<std::string> paths;
  for (const auto& [path, step_count] : result.absent_paths) {
    if (prefix.empty() || step_count > prefix.back().step) paths.push_back(make_record_text(path));
  }
  std::ranges::sort(paths);
  return paths;
}

}  // namespace

std::string make_record_text(std::string_view text, size_t max_bytes) {
  return escape_terminal_lines(text.substr(0, max_bytes)) + (text.size() > max_bytes ? "..." : "");
}

Record make_diverged_record(Prefix prefix, Divergence divergence) {
  return {.prefix = std::move(prefix),
          .divergence = Divergence{divergence.step, make_record_text(divergence.expected),
                                   make_record_text(divergence.actual)}};
}

RecordBuilder::RecordBuilder(Symbolizer& symbolizer, const Manifest& manifest,
                             TestProcess& replay_process)
    : symbolizer_(symbolizer),
      suppressions_(manifest.suppressions),
      replay_process_(replay_process),
      control_schedules_(replay_process, manifest.settings.get_max_stall_ns()) {
  for (const std::string& rule : suppressions_) {
    if (is_race_rule(rule)) race_rules_.push_back(rule);
    if (rule.starts_with(kLeakRule)) leak_rules_.push_back(rule);
    if (rule.starts_with(kUninitializedRule)) uninitialized_rules_.push_back(rule);
  }
}

// Findings pair the sites, so there can be far more findings than sites.
bool RecordBuilder::matches_site(const std::string& rule, const runtime_api::FindingSite& site) {
  if (rule_matches_.size() == kMaxCachedFindingCount) rule_matches_.clear();
  const auto [entry, is_new] = rule_matches_[{site.stack, site.object}].try_emplace(rule);
  if (is_new) {
    const std::string variable = symbolizer_.find_symbol_name(site.object);
    entry->second = matches_suppression(rule, symbolizer_.resolve_stack(site.stack),
                                        variable.substr(0, variable.rfind('+')));
  }
  return entry->second;
}

std::string RecordBuilder::find_suppression(const runtime_api::RawFinding& raw) {
  if (raw.kind == Outcome::kMemoryLeak) return find_matching_rule(leak_rules_, raw);
  if (raw.kind == Outcome::kUninitializedRead) return find_matching_rule(uninitialized_rules_, raw);
  if (!is_conflict_outcome(raw.kind) || corrupts_heap(raw)) return "";
  const bool is_unsanitized =
      raw.kind == Outcome::kDataRace &&
      std::ranges::any_of(raw.sites, &runtime_api::FindingSite::is_unsanitized);
  return is_unsanitized ? std::string(kUnsanitizedRule) : find_matching_rule(race_rules_, raw);
}

std::string RecordBuilder::find_matching_rule(std::span<const std::string> rules,
                                              const runtime_api::RawFinding& raw) {
  for (const std::string& rule : rules) {
    for (size_t index = 0; index < raw.sites.size() && is_grouping_site(raw, index); ++index) {
      if (matches_site(rule, raw.sites[index])) return make_record_text(rule);
    }
  }
  return "";
}

ResolvedFinding RecordBuilder::symbolize_finding(const runtime_api::RawFinding& raw) {
  std::string message = raw.message;
  for (size_t index = 0; raw.sites.size() > 1 && index < raw.sites.size(); ++index) {
    if (!is_grouping_site(raw, index)) continue;
    const runtime_api::FindingSite& site = raw.sites[index];
    message +=
        fmt::format("{}thread {}: {}", message.empty() ? "" : "; ", site.thread, site.description);
    const std::string variable = symbolizer_.find_symbol_name(site.object);
    if (!variable.empty()) message += fmt::format(" ({})", variable);
    const std::string location = format_location(symbolizer_.resolve_stack(site.stack));
    if (!location.empty()) message += " at " + location;
  }
  const FindingLocation location = locate_finding(raw, symbolizer_);
  std::string suppression = find_suppression(raw);
  if (suppression.empty() && raw.kind == Outcome::kDataRace)
    suppression = find_matching_rule(get_standard_library_rules(), raw);
  return {{raw.kind, make_record_text(location.text), make_record_text(message),
           compute_finding_signature(raw, location, symbolizer_)},
          std::move(suppression)};
}

const ResolvedFinding& RecordBuilder::resolve_finding(const runtime_api::RawFinding& raw) {
  runtime_api::Encoder encoder;
  encoder(const_cast<runtime_api::RawFinding&>(raw));
  const auto entry = findings_by_encoding_.find(encoder.bytes);
  if (entry != findings_by_encoding_.end()) return entry->second;
  if (findings_by_encoding_.size() == kMaxCachedFindingCount) findings_by_encoding_.clear();
  ResolvedFinding resolved = symbolize_finding(raw);
  if (Finding& finding = resolved.finding; raw.is_timing_assumption) {
    finding.message = fmt::format("{} after a stall longer than max_stall: {}",
                                  get_outcome_name(finding.kind), finding.message);
    finding.kind = Outcome::kTimingAssumption;
  } else if (!raw.time_note.empty()) {
    finding.message += "; after " + make_record_text(raw.time_note);
  }
  return findings_by_encoding_.emplace(std::move(encoder.bytes), std::move(resolved)).first->second;
}

std::string RecordBuilder::describe_long_schedule(const char* evidence,
                                                  const runtime_api::ScheduleResult& result) {
  const runtime_api::Limit limit = result.summary.exceeded_limit;
  const Finding& finding = resolve_finding(result.findings.front()).finding;
  const char* setting = "max_steps";
  if (limit == runtime_api::kAccessLimit) setting = "max_step_accesses";
  if (limit == runtime_api::kCpuTimeLimit) {
    evidence = "CPU time depends on the machine";
    setting = "step_cpu_limit_ms";
  } else if (limit == runtime_api::kTimeSliceLimit) {
    evidence = "more than max_stall passed in the root schedule while threads were still working";
    setting = "max_steps or max_loop_iterations";
  }
  return fmt::format("the test may only be long, since {}; if it ends by itself, raise {}: {}{}{}",
                     evidence, setting, finding.location, finding.location.empty() ? "" : ": ",
                     finding.message);
}

std::string RecordBuilder::describe_failure_after_absent_paths(
    std::string_view subject, const std::vector<std::string>& paths,
    const runtime_api::ScheduleResult& result) {
  const Finding& finding = resolve_finding(result.findings.front()).finding;
  return make_record_text(
      fmt::format("{} fails after it has not found {}; if the test needs such a "
                  "file, name it in `files`: {}{}{}",
                  subject, fmt::join(paths, ", "), finding.location,
                  finding.location.empty() ? "" : ": ", finding.message));
}

std::optional<std::string> RecordBuilder::classify_recovery_failure(
    const Prefix& prefix, const runtime_api::ScheduleResult& result) {
  const auto crash = std::ranges::find_if(
      prefix, [](const PrefixEntry& entry) { return is_crash_kind(entry.choice.get_kind()); });
  const runtime_api::Limit limit = result.summary.exceeded_limit;
  if (crash == prefix.end() || !has_ending_failure(result) ||
      (limit == runtime_api::kNoLimit && result.absent_paths.empty())) {
    return std::nullopt;
  }
  if (!root_recovery_) root_recovery_ = measure_root_recovery(replay_process_);
  if ((limit & root_recovery_->approached_limits) != 0) {
    return make_record_text(describe_long_schedule(
        "the recovery run after the root schedule is near that limit", result));
  }
  std::set<std::string> paths;
  for (const auto& [path, step_count] : result.absent_paths) {
    if (step_count > crash->step && !root_recovery_->optional_paths.contains(path))
      paths.insert(make_record_text(path));
  }
  if (paths.empty()) return std::nullopt;
  return describe_failure_after_absent_paths("the recovery run", {paths.begin(), paths.end()},
                                             result);
}

std::vector<std::string> RecordBuilder::locate_stacks(
    const std::vector<runtime_api::Stack>& stacks) {
  if (locations_by_stack_.size() >= kMaxCachedFindingCount) locations_by_stack_.clear();
  std::set<std::string_view> locations;
  for (const runtime_api::Stack& stack : stacks) {
    const auto [entry, is_new] = locations_by_stack_.try_emplace(stack);
    if (is_new) entry->second = make_record_text(format_location(symbolizer_.resolve_stack(stack)));
    if (!entry->second.empty()) locations.insert(entry->second);
  }
  return {locations.begin(), locations.end()};
}

std::string RecordBuilder::locate_race(const runtime_api::RawFinding& raw) {
  return fmt::format(
      "{}", fmt::join(locate_stacks({raw.sites.front().stack, raw.sites.back().stack}), ", "));
}

// A pattern matches the failed check, a thread of a deadlock or hang, or a call at which time has
// jumped.
std::string RecordBuilder::find_timing_suppression(const runtime_api::ScheduleResult& result) {
  const runtime_api::RawFinding& check = result.findings.front();
  for (const std::string& rule : suppressions_) {
    if (!rule.starts_with(kTimingRule)) continue;
    const std::string_view pattern = std::string_view(rule).substr(kTimingRule.size());
    const auto is_match = [&](const auto& site) {
      return matches_stack(pattern, symbolizer_.resolve_stack(site.stack));
    };
    if (matches_pattern(pattern, check.location) || std::ranges::any_of(check.sites, is_match) ||
        std::ranges::any_of(result.time_jumps, is_match)) {
      return make_record_text(rule);
    }
  }
  return "";
}

// Returns the cause for which the schedule is blocked if its failed check cannot be judged.
std::optional<std::string> RecordBuilder::classify_timing(const Prefix& prefix,
                                                          runtime_api::ScheduleResult& result) {
  using enum ControlSchedules::FailureCause;
  const auto cause =
      result.recovery_failure_cause
          ? static_cast<ControlSchedules::FailureCause>(*result.recovery_failure_cause)
          : control_schedules_.classify_failure(prefix, result);
  if (cause == kUnfinishedWork && prefix.empty()) {
    result.summary.exceeded_limit = runtime_api::kTimeSliceLimit;
  }
  if (cause != kBug && cause != kUnknown) return std::nullopt;
  for (runtime_api::RawFinding& finding : result.findings) finding.is_timing_assumption = false;
  result.findings.front().time_note = describe_time_jumps(result.time_jumps, symbolizer_);
  if (cause == kBug) return std::nullopt;
  const Finding& check = resolve_finding(result.findings.front()).finding;
  return make_record_text(fmt::format(
      "no control schedule shows whether this is a bug or a timing assumption; max_stall = "
      "\"unlimited\" makes it a bug, and a timing: suppression accepts it: {}{}{}",
      check.location, check.location.empty() ? "" : ": ", check.message));
}

// A blocked record has no findings, so its cause names the first race or memory error of `result`.
Record RecordBuilder::make_blocked_record(Prefix prefix, std::string cause,
                                          const runtime_api::ScheduleResult& result) {
  for (const runtime_api::RawFinding& raw : result.findings) {
    if (!is_memory_outcome(raw.kind) || raw.is_timing_assumption) continue;
    const auto& [finding, suppression] = resolve_finding(raw);
    if (!suppression.empty()) continue;
    cause += fmt::format("; before that, the schedule has a {} at {}",
                         get_outcome_name(finding.kind), finding.location);
    break;
  }
  const runtime_api::Limit limit = result.summary.exceeded_limit;
  Record record{.prefix = std::move(prefix), .blocked_cause = std::move(cause)};
  if (limit == runtime_api::kCpuTimeLimit) record.blocked_kind = BlockedKind::kCpuTimeLimit;
  if (limit == runtime_api::kMemoryLimit) record.blocked_kind = BlockedKind::kMemoryLimit;
  return record;
}

Record RecordBuilder::build_record(Prefix prefix, runtime_api::ScheduleResult& result) {
  const runtime_api::ScheduleSummary& summary = result.summary;
  if (summary.status == runtime_api::ScheduleStatus::kDiverged) {
    const auto forced =
        std::ranges::lower_bound(prefix, summary.step_count, {}, &PrefixEntry::step);
    const std::string expected =
        forced == prefix.end() ? "all forced switches" : describe_forced_step(prefix, forced->step);
    return make_diverged_record(std::move(prefix), {summary.step_count, expected, result.detail});
  }
  if (summary.status == runtime_api::ScheduleStatus::kRefused) {
    std::string cause = result.detail;
    if (!result.findings.empty() &&
        result.findings.front().origin == runtime_api::RawFinding::Origin::kRuntime) {
      const std::string& location = resolve_finding(result.findings.front()).finding.location;
      if (!location.empty()) cause += " at " + location;
    }
    return make_blocked_record(std::move(prefix), make_record_text(cause), result);
  }
  if (summary.status != runtime_api::ScheduleStatus::kExecuted) {
    throw Error(ErrorCode::kUnavailable,
                fmt::format("schedule {} could not run: {}", format_prefix(prefix),
                            make_record_text(result.detail)));
  }

  std::set<std::string> matched_rules;
  if (!result.time_jumps.empty() && !result.findings.empty()) {
    if (std::string rule = find_timing_suppression(result); !rule.empty()) {
      matched_rules.insert(std::move(rule));
      result.findings.front().is_timing_assumption = true;
    } else if (!summary.has_failed_check) {
      result.findings.front().time_note = describe_time_jumps(result.time_jumps, symbolizer_);
    } else if (std::optional<std::string> cause = classify_timing(prefix, result)) {
      return make_blocked_record(std::move(prefix), std::move(*cause), result);
    }
  }

  // Only a replayed root reports the limits of a segment.
  if (prefix.empty()) {
    root_approached_limits_ = root_approached_limits_.value_or(0) | summary.approached_limits;
  }
  const uint8_t blocking_limits =
      prefix.empty() ? UINT8_MAX : root_approached_limits_.value_or(0) | runtime_api::kCpuTimeLimit;
  if ((summary.exceeded_limit & blocking_limits) != 0 && !result.findings.empty()) {
    const char* evidence = prefix.empty() ? "the root schedule's state keeps changing"
                                          : "the root schedule is near that limit";
    std::string cause = make_record_text(describe_long_schedule(evidence, result));
    return make_blocked_record(std::move(prefix), std::move(cause), result);
  }

  // Samples also run if the root is blocked.
  if ((prefix.empty() || root_fails_after_absent_path_) && !result.absent_paths.empty() &&
      has_ending_failure(result)) {
    root_fails_after_absent_path_ = true;
    std::string cause = describe_failure_after_absent_paths("the root schedule",
                                                            list_absent_paths({}, result), result);
    return make_blocked_record(std::move(prefix), std::move(cause), result);
  }
  if (std::optional<std::string> cause = classify_recovery_failure(prefix, result)) {
    return make_blocked_record(std::move(prefix), std::move(*cause), result);
  }

  Record record{.prefix = std::move(prefix),
                .preemption_count = summary.preemption_count,
                .fingerprint = summary.fingerprint,
                .switch_points = std::move(result.switch_points),
                .reached_step_limit = summary.reached_step_limit,
                .fairness_excluded_choice = summary.fairness_excluded_choice,
                .reached_loop_limit = summary.reached_loop_limit,
                .queried_name_mask = result.queried_name_mask};
  record.absent_paths = list_absent_paths(record.prefix, result);
  record.has_read_cpu_count = summary.has_read_cpu_count && record.prefix.empty();
  record.has_batched_atomics = summary.has_batched_atomics;
  record.restriction_mask = summary.restriction_mask;
  if (!result.restricted_loops.empty()) {
    record.restricted_loops = locate_stacks(result.restricted_loops);
  }
  std::set<std::string> premature_free_keys;
  std::set<std::string> uninterleaved_races;
  std::map<std::pair<Outcome, std::string>, size_t> indexes_by_bug;
  const auto is_consequence = [&](const runtime_api::RawFinding& raw) {
    const std::optional<std::string> key = make_premature_free_key(raw);
    return key && !premature_free_keys.insert(*key).second;
  };
  for (const runtime_api::RawFinding& raw : result.findings) {
    // A finding that a rule of the user suppresses needs no message or signature.
    if (std::string rule = find_suppression(raw); !rule.empty()) {
      matched_rules.insert(std::move(rule));
      if (is_conflict_outcome(raw.kind) &&
          !std::ranges::all_of(raw.sites, &runtime_api::FindingSite::is_step))
        uninterleaved_races.insert(locate_race(raw));
      continue;
    }
    const ResolvedFinding& resolved = resolve_finding(raw);
    if (!resolved.suppression.empty()) {
      matched_rules.insert(resolved.suppression);
    } else if (!is_consequence(raw)) {
      const Finding& finding = resolved.finding;
      const auto [entry, is_new] =
          indexes_by_bug.try_emplace({finding.kind, finding.location}, record.findings.size());
      if (is_new) record.findings.push_back(finding);
      if (finding.kind == Outcome::kDataRace) {
        merge_race_signatures(record.findings[entry->second].signature, finding.signature);
      }
    }
  }
  record.matched_suppressions.assign(matched_rules.begin(), matched_rules.end());
  record.uninterleaved_races.assign(uninterleaved_races.begin(), uninterleaved_races.end());
  return record;
}

}  // namespace heddle
