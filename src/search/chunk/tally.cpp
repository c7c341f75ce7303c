#include "search/chunk/tally.h"

#include <algorithm>
#include <tuple>

#include "search/chunk/span_codec.h"
#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

// Whether a record has taken or offers a choice of another thread. Other deviations do not count.
bool has_thread_choice(const Prefix& prefix, std::string_view encoded_spans) {
  const auto selects_thread = [](ChoiceKind kind) { return kind <= ChoiceKind::kStall; };
  std::vector<SwitchPointSpan> spans;
  decode_spans(encoded_spans, prefix, {true, true}, spans);
  return std::ranges::any_of(spans, selects_thread, &SwitchPointSpan::kind) ||
         std::ranges::any_of(prefix, selects_thread,
                             [](const PrefixEntry& entry) { return entry.choice.get_kind(); });
}

BugGroup& get_bug_group(Tally& tally, Outcome kind, const std::string& location) {
  // Any real example is better than the initial one.
  const BugGroup initial{.kind = kind, .location = location, .preemption_count = UINT32_MAX};
  return tally.bugs.try_emplace({kind, location}, initial).first->second;
}

// Among executions of one schedule, the one with output is better. `finding` is a Finding or a
// BugGroup.
void improve_example(BugGroup& group, uint32_t preemption_count, const Prefix& prefix,
                     uint64_t fingerprint, const auto& finding, std::string_view output) {
  if (std::forward_as_tuple(preemption_count, prefix, output.empty(), output) >=
      std::forward_as_tuple(group.preemption_count, group.prefix, group.output.empty(),
                            std::string_view(group.output))) {
    return;
  }
  group.preemption_count = preemption_count;
  group.prefix = prefix;
  group.fingerprint = fingerprint;
  group.message = finding.message;
  group.signature = finding.signature;
  group.output = output;
}

void merge_counts(Tally& tally, const Tally& other, auto merge_count) {
  merge_count(tally.schedule_count, other.schedule_count);
  merge_count(tally.reused_count, other.reused_count);
  tally.fairness_excluded_choice |= other.fairness_excluded_choice;
  tally.reached_loop_limit |= other.reached_loop_limit;
  tally.has_switch_points |= other.has_switch_points;
  tally.merge_examples(other);
  for (const auto& [key, group] : other.bugs) {
    merge_count(tally.bugs.at(key).schedule_count, group.schedule_count);
  }
  for (const auto& [rule, count] : other.suppression_counts) {
    merge_count(tally.suppression_counts[rule], count);
  }
  for (const auto& [location, count] : other.restricted_loop_counts) {
    merge_count(tally.restricted_loop_counts[location], count);
  }
}

}  // namespace

void Tally::merge_examples(const Tally& other) {
  for (const auto& [key, group] : other.bugs) {
    improve_example(get_bug_group(*this, key.first, key.second), group.preemption_count,
                    group.prefix, group.fingerprint, group, group.output);
  }
}

void Tally::merge_tally(const Tally& other) {
  merge_counts(*this, other, [](uint64_t& total, uint64_t count) { total += count; });
}

void Tally::merge_overlapping_tally(const Tally& other) {
  merge_counts(*this, other,
               [](uint64_t& total, uint64_t count) { total = std::max(total, count); });
}

void TallyBuilder::decode_details(std::string_view details) {
  findings_ = decode_fields<RecordFindings>(details);
  details_ = details;
  groups_.clear();
  for (const Finding& finding : findings_.findings) {
    BugGroup* group = &get_bug_group(tally_, finding.kind, finding.location);
    if (std::ranges::none_of(groups_, [&](const auto& entry) { return entry.first == group; })) {
      groups_.emplace_back(group, &finding);
    }
  }
}

void TallyBuilder::offer_example(const EncodedRecord& record) {
  if (record.details.empty()) return;
  if (record.details != details_) decode_details(record.details);
  for (const auto& [group, finding] : groups_) {
    improve_example(*group, record.preemption_count, record.prefix, record.fingerprint, *finding,
                    record.output);
  }
}

void TallyBuilder::count_record(const EncodedRecord& record) {
  ++tally_.schedule_count;
  tally_.reused_count += record.has_flag(kReusedFlag) ? 1 : 0;
  tally_.fairness_excluded_choice |= record.has_flag(kFairnessFlag);
  tally_.reached_loop_limit |= record.has_flag(kLoopLimitFlag);
  tally_.has_switch_points =
      tally_.has_switch_points || has_thread_choice(record.prefix, record.spans);
  if (record.details.empty()) return;
  offer_example(record);
  for (const auto& [group, finding] : groups_) ++group->schedule_count;
  for (const std::string& rule : findings_.matched_suppressions) ++tally_.suppression_counts[rule];
  for (const std::string& line : findings_.restricted_loops) ++tally_.restricted_loop_counts[line];
}

}  // namespace heddle
