#include "simulation/promise_checkers.h"

#include <algorithm>
#include <numeric>
#include <sstream>

#include "search/schedule/outcome.h"
#include "simulation/violation.h"

namespace heddle {
namespace {

void check_prefix(std::string_view promise, bool is_kept, const Prefix& prefix,
                  std::string_view description) {
  if (!is_kept) report_violation(promise, fmt::format("{} {}", format_prefix(prefix), description));
}

// Returns the other columns of each line by the prefix in the first one.
std::map<Prefix, std::string> parse_listing(std::string_view listing) {
  std::map<Prefix, std::string> columns_by_prefix;
  std::istringstream lines{std::string(listing)};
  for (std::string line; std::getline(lines, line);) {
    const size_t tab_index = line.find('\t');
    const auto [entry, is_new] = columns_by_prefix.emplace(parse_prefix(line.substr(0, tab_index)),
                                                           line.substr(tab_index + 1));
    check_prefix("P2", is_new, entry->first, "is listed twice");
  }
  return columns_by_prefix;
}

bool has_divergence(const std::vector<DurableRecord>& copies, uint64_t max_acknowledgement_number) {
  size_t copy_count = 0;
  return std::ranges::any_of(copies, [&](const DurableRecord& copy) {
    return copy.acknowledgement_number <= max_acknowledgement_number &&
           (copy.record.divergence || ++copy_count > 1);
  });
}

}  // namespace

PromiseChecker::PromiseChecker(const std::vector<Record>& expected_records,
                               const TreeLimits& limits, const DurableRecords& durable_records,
                               uint64_t required_acknowledgement_count)
    : bound_(limits.bound) {
  std::vector<const ScheduleState*> path;
  for (const Record& expected : expected_records) {
    if (expected.preemption_count > bound_ ||
        expected.prefix.size() > limits.max_switches.value_or(UINT32_MAX)) {
      continue;
    }
    path.resize(expected.prefix.size());
    ScheduleState& state = schedules_.try_emplace(schedules_.end(), expected.prefix)->second;
    state.expected = &expected;
    if (!path.empty()) {
      state.parent = path.back();
      state.may_be_excluded = state.parent->may_be_excluded;
      state.must_be_excluded = state.parent->must_be_excluded;
    }
    path.push_back(&state);

    const auto durable = durable_records.find(expected.prefix);
    if (durable == durable_records.end()) continue;
    const std::vector<DurableRecord>& copies = durable->second;
    state.is_durable = true;
    state.is_divergent = has_divergence(copies, kNeverAcknowledged);
    state.may_be_excluded |= state.is_divergent;
    state.must_be_excluded |= has_divergence(copies, required_acknowledgement_count);
    state.must_be_counted = !state.may_be_excluded &&
                            copies.front().acknowledgement_number <= required_acknowledgement_count;
  }
}

std::vector<uint64_t> PromiseChecker::count_by_preemptions(auto is_counted) const {
  std::vector<uint64_t> counts(bound_ + 1);
  for (const auto& [prefix, state] : schedules_) {
    if (std::invoke(is_counted, state)) ++counts[state.expected->preemption_count];
  }
  return counts;
}

void PromiseChecker::check_result(const ProgramResult& result) const {
  const std::vector<uint64_t>& counts = result.schedule_counts_by_preemptions;
  check_promise("P2",
                counts.size() == bound_ + 1 &&
                    std::reduce(counts.begin(), counts.end()) == result.schedule_count,
                "schedule_count {} is not the sum of the counts by preemptions",
                result.schedule_count);
  check_bugs_and_divergences(result);
  check_majority_storage(result);
  check_completeness(result);
}

void PromiseChecker::check_majority_storage(const ProgramResult& result) const {
  const auto min_counts = count_by_preemptions(&ScheduleState::must_be_counted);
  const auto durable_counts = count_by_preemptions(&ScheduleState::is_durable);
  const auto convergent_counts = count_by_preemptions(
      [](const ScheduleState& state) { return state.is_durable && !state.must_be_excluded; });
  for (uint32_t pass = 0; pass <= bound_; ++pass) {
    const uint64_t count = result.schedule_counts_by_preemptions[pass];
    check_promise("P1", count >= min_counts[pass],
                  "{} schedules with {} preemptions count, but {} were acknowledged", count, pass,
                  min_counts[pass]);
    check_promise("P1 or P2", count <= durable_counts[pass],
                  "{} schedules with {} preemptions count, but {} distinct ones are on a majority",
                  count, pass, durable_counts[pass]);
    check_promise("P4", !result.is_complete || count <= convergent_counts[pass],
                  "a complete result counts divergent schedules with {} preemptions", pass);
  }
}

void PromiseChecker::check_completeness(const ProgramResult& result) const {
  check_promise("P3", result.is_complete == (result.completed_bound == bound_),
                "is_complete contradicts completed_bound");
  check_promise("P3", result.is_complete == (result.unexplored_prefix_count == 0),
                "is_complete contradicts unexplored_prefix_count");
  const auto expected_counts = count_by_preemptions([](const ScheduleState&) { return true; });
  for (uint32_t pass = 0; pass <= result.completed_bound; ++pass) {
    check_promise("P3", result.schedule_counts_by_preemptions.at(pass) == expected_counts[pass],
                  "bound {} is reported as covered with {} of its {} schedules", pass,
                  result.schedule_counts_by_preemptions[pass], expected_counts[pass]);
  }
  for (const auto& [prefix, state] : schedules_) {
    check_prefix("P3", state.is_durable || prefix.size() > result.completed_switches, prefix,
                 "is within completed_switches, but is not on a majority");
  }
}

void check_bug_reproduces(const BugGroup& bug, const Record& expected) {
  const Finding finding{bug.kind, bug.location, bug.message};
  check_prefix("P4",
               std::ranges::count(expected.findings, finding) > 0 &&
                   bug.preemption_count == expected.preemption_count,
               bug.prefix, "does not reproduce the reported bug");
  check_prefix("P4", bug.output == format_prefix(bug.prefix) + " failed\n", bug.prefix,
               "is reported without its output");
}

void PromiseChecker::check_bugs_and_divergences(const ProgramResult& result) const {
  for (const BugGroup& bug : result.bugs) {
    check_prefix("P4", schedules_.contains(bug.prefix), bug.prefix, "is a bug, but no schedule");
    check_bug_reproduces(bug, *schedules_.at(bug.prefix).expected);
  }
  for (const auto& [prefix, divergence] : result.divergences) {
    check_prefix("P4", schedules_.contains(prefix) && schedules_.at(prefix).is_divergent, prefix,
                 "is flagged, but did not diverge");
  }
  check_promise("P4", result.divergence_count == 0 || !result.is_complete,
                "a program with a divergence is complete");
}

void PromiseChecker::check_exact_result(const ProgramResult& result) const {
  check_result(result);
  const auto max_counts = count_by_preemptions(
      [](const ScheduleState& state) { return state.is_durable && !state.must_be_excluded; });
  for (uint32_t pass = 0; pass <= bound_; ++pass) {
    const uint64_t count = result.schedule_counts_by_preemptions[pass];
    check_promise("P4", count <= max_counts[pass],
                  "{} schedules with {} preemptions count, but {} are outside divergent subtrees",
                  count, pass, max_counts[pass]);
  }
}

std::set<Prefix> PromiseChecker::parse_schedule_listing(std::string_view listing) const {
  std::set<Prefix> explored;
  for (const auto& [prefix, columns] : parse_listing(listing)) {
    check_prefix("P2", schedules_.contains(prefix), prefix, "is listed, but is no schedule");
    const ScheduleState& state = schedules_.at(prefix);
    check_prefix("P1", state.is_durable, prefix, "is listed, but is not on a majority");
    check_prefix("P4", !state.must_be_excluded && !state.expected->divergence, prefix,
                 "is listed, but is in a divergent subtree");
    check_prefix("invariant 2",
                 state.parent == nullptr || explored.contains(state.parent->expected->prefix),
                 prefix, "is listed without its parent");
    check_prefix("invariant 6",
                 columns == fmt::format("{}\t{}", state.expected->preemption_count,
                                        get_outcome_name(state.expected->get_outcome())),
                 prefix, "is listed with a wrong outcome or preemption count");
    explored.insert(explored.end(), prefix);
  }
  for (const auto& [prefix, state] : schedules_) {
    check_prefix("P1", !state.must_be_counted || explored.contains(prefix), prefix,
                 "was acknowledged, but is not listed");
  }
  return explored;
}

void PromiseChecker::check_schedule_listing(std::string_view listing) const {
  parse_schedule_listing(listing);
}

void PromiseChecker::check_sealed_result(const ProgramResult& result,
                                         const SealedListings& listings) const {
  const std::set<Prefix> explored = parse_schedule_listing(listings.schedules);
  const auto listed_counts = count_by_preemptions(
      [&](const ScheduleState& state) { return explored.contains(state.expected->prefix); });
  check_promise("P2", result.schedule_counts_by_preemptions == listed_counts,
                "the report counts {} schedules, but {} are listed", result.schedule_count,
                explored.size());
  check_unexplored_listing(result, explored, listings.unexplored);
  check_bug_groups(result, explored);
}

void PromiseChecker::check_unexplored_listing(const ProgramResult& result,
                                              const std::set<Prefix>& explored,
                                              std::string_view listing) const {
  const std::map<Prefix, std::string> unexplored = parse_listing(listing);
  size_t expected_count = 0;
  size_t diverged_count = 0;
  size_t lowest_length = SIZE_MAX;
  for (const auto& [prefix, state] : schedules_) {
    if (explored.contains(prefix) ||
        (state.parent != nullptr && !explored.contains(state.parent->expected->prefix))) {
      continue;
    }
    ++expected_count;
    lowest_length = std::min(lowest_length, prefix.size());
    check_prefix("P3", unexplored.contains(prefix), prefix, "is in neither listing");
    const bool is_flagged = unexplored.at(prefix) == "diverged";
    check_prefix("P4", is_flagged ? state.is_divergent : !state.must_be_excluded, prefix,
                 "has the wrong unexplored state");
    if (is_flagged) ++diverged_count;
  }
  check_promise(
      "P3", unexplored.size() == expected_count && result.unexplored_prefix_count == expected_count,
      "{} unexplored prefixes are reported and {} are listed; expected {}",
      result.unexplored_prefix_count, unexplored.size(), expected_count);
  check_promise("P3",
                expected_count == 0 || lowest_length == 0
                    ? !result.completed_switches
                    : result.completed_switches == lowest_length - 1,
                "completed_switches contradicts an unexplored prefix of length {}", lowest_length);
  check_promise("P4", result.divergence_count == diverged_count,
                "{} divergences are reported, but {} are listed", result.divergence_count,
                diverged_count);
}

void PromiseChecker::check_bug_groups(const ProgramResult& result,
                                      const std::set<Prefix>& explored) const {
  std::map<std::pair<Outcome, std::string>, std::vector<const Record*>> expected_groups;
  for (const Prefix& prefix : explored) {
    const Record* record = schedules_.at(prefix).expected;
    for (const Finding& finding : record->findings) {
      expected_groups[{finding.kind, finding.location}].push_back(record);
    }
  }
  check_promise("P4", result.bugs.size() == expected_groups.size(),
                "{} bugs are reported; expected {}", result.bugs.size(), expected_groups.size());
  for (const BugGroup& bug : result.bugs) {
    const std::vector<const Record*>& records = expected_groups[{bug.kind, bug.location}];
    check_promise("P2", !records.empty() && bug.schedule_count == records.size(),
                  "the bug at {} counts {} schedules; expected {}", bug.location,
                  bug.schedule_count, records.size());
    check_prefix("P4",
                 bug.prefix == std::ranges::min(records, {}, &Record::preemption_count)->prefix,
                 bug.prefix, "is not the first example with the fewest preemptions");
  }
}

}  // namespace heddle
