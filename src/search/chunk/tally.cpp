#include "search/chunk/tally.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "search/chunk/span_codec.h"
#include "search/schedule/binary_codec.h"
#include "search/schedule/signature.h"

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

// `finding` is a Finding or a BugGroup. Returns whether a real example was replaced.
bool improve_example(BugGroup& group, uint32_t preemption_count, const Prefix& prefix,
                     uint64_t fingerprint, const auto& finding) {
  const bool is_race = group.kind == Outcome::kDataRace;
  if (std::tie(preemption_count, prefix) >= std::tie(group.preemption_count, group.prefix)) {
    if (is_race) merge_race_signatures(group.signature, finding.signature);
    return false;
  }
  group.prefix = prefix;
  group.fingerprint = fingerprint;
  group.message = finding.message;
  const std::string previous_signature = std::exchange(group.signature, finding.signature);
  if (is_race) merge_race_signatures(group.signature, previous_signature);
  return std::exchange(group.preemption_count, preemption_count) != UINT32_MAX;
}

// Among executions of one schedule, the lowest output that is not empty counts.
void improve_output(Tally& tally, const Prefix& prefix, std::string_view output) {
  std::string& kept_output = tally.example_outputs[prefix];
  if (kept_output.empty() || output < kept_output) kept_output = output;
}

void remove_unused_outputs(Tally& tally) {
  std::map<Prefix, std::string> outputs = std::exchange(tally.example_outputs, {});
  for (const auto& [key, group] : tally.bugs) {
    tally.example_outputs.insert(outputs.extract(group.prefix));
  }
}

void merge_counts(Tally& tally, const Tally& other, auto merge_count) {
  merge_count(tally.schedule_count, other.schedule_count);
  merge_count(tally.reused_count, other.reused_count);
  tally.fairness_excluded_choice |= other.fairness_excluded_choice;
  tally.reached_loop_limit |= other.reached_loop_limit;
  tally.queried_name_mask |= other.queried_name_mask;
  tally.has_read_cpu_count |= other.has_read_cpu_count;
  tally.has_batched_atomics |= other.has_batched_atomics;
  tally.restriction_mask |= other.restriction_mask;
  tally.has_switch_points |= other.has_switch_points;
  tally.merge_examples(other);
  for (const auto& [key, group] : other.bugs) {
    merge_count(tally.bugs.at(key).schedule_count, group.schedule_count);
  }
  for (const auto counts : {&Tally::suppression_counts, &Tally::restricted_loop_counts,
                            &Tally::absent_path_counts, &Tally::uninterleaved_race_counts}) {
    for (const auto& [text, count] : other.*counts) merge_count((tally.*counts)[text], count);
  }
}

}  // namespace

void Tally::merge_examples(const Tally& other) {
  bool has_replaced_example = false;
  std::set<const std::string*> merged_outputs;
  for (const auto& [key, example] : other.bugs) {
    BugGroup& group = get_bug_group(*this, key.first, key.second);
    has_replaced_example |= improve_example(group, example.preemption_count, example.prefix,
                                            example.fingerprint, example);
    if (group.prefix != example.prefix) continue;
    const auto output = other.example_outputs.find(example.prefix);
    if (output != other.example_outputs.end() && merged_outputs.insert(&output->second).second) {
      improve_output(*this, example.prefix, output->second);
    }
  }
  if (has_replaced_example) remove_unused_outputs(*this);
}

void Tally::merge_tally(const Tally& other) {
  merge_counts(*this, other, [](uint64_t& total, uint64_t count) { total += count; });
}

void Tally::merge_overlapping_tally(const Tally& other) {
  merge_counts(*this, other,
               [](uint64_t& total, uint64_t count) { total = std::max(total, count); });
}

// Two executions of one schedule may differ in whether they were reused.
void Tally::subtract_counts(const Tally& other) {
  merge_counts(*this, other,
               [](uint64_t& total, uint64_t count) { total -= std::min(total, count); });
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
  bool has_replaced_example = false;
  bool needs_output = false;
  for (const auto& [group, finding] : groups_) {
    has_replaced_example |= improve_example(*group, record.preemption_count, record.prefix,
                                            record.fingerprint, *finding);
    needs_output = needs_output || (!record.output.empty() && group->prefix == record.prefix);
  }
  if (needs_output) improve_output(tally_, record.prefix, record.output);
  if (has_replaced_example) remove_unused_outputs(tally_);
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
  tally_.queried_name_mask |= findings_.queried_name_mask;
  tally_.has_read_cpu_count |= findings_.has_read_cpu_count;
  tally_.has_batched_atomics |= findings_.has_batched_atomics;
  tally_.restriction_mask |= findings_.restriction_mask;
  for (const std::string& path : findings_.absent_paths) ++tally_.absent_path_counts[path];
  for (const auto& [group, finding] : groups_) ++group->schedule_count;
  for (const std::string& rule : findings_.matched_suppressions) ++tally_.suppression_counts[rule];
  for (const std::string& line : findings_.restricted_loops) ++tally_.restricted_loop_counts[line];
  for (const std::string& location : findings_.uninterleaved_races)
    ++tally_.uninterleaved_race_counts[location];
}

}  // namespace heddle
