#include "execution/executor/step_history.h"

#include <fmt/core.h>

#include <algorithm>

#include "search/schedule/outcome.h"

namespace heddle {
namespace {

size_t estimate_entry_bytes(const std::vector<runtime_api::Step>& steps) {
  constexpr size_t kEntryOverheadBytes = 256;
  return steps.size() * sizeof(runtime_api::Step) + kEntryOverheadBytes;
}

bool are_equal_steps(const runtime_api::Step& left, const runtime_api::Step& right) {
  return left.thread == right.thread && left.operation == right.operation &&
         left.object == right.object && left.value == right.value &&
         left.stored_value == right.stored_value && left.enabled == right.enabled;
}

// The steps before `fork_index` must be equal, and so must the enabled sets at `fork_index`.
std::optional<StepMismatch> compare_steps(const std::vector<runtime_api::Step>& expected,
                                          const std::vector<runtime_api::Step>& actual,
                                          uint32_t fork_index) {
  for (uint32_t index = 0; index < runtime_api::kMaxComparedStepCount; ++index) {
    const bool has_expected = index < expected.size();
    const bool has_actual = index < actual.size();
    if (index == fork_index) {
      if (!has_expected || !has_actual || expected[index].enabled == actual[index].enabled) break;
      return StepMismatch{index, expected[index]};
    }
    if (!has_expected && !has_actual) break;
    if (!has_expected) return StepMismatch{index};
    if (!has_actual || !are_equal_steps(expected[index], actual[index])) {
      return StepMismatch{index, expected[index]};
    }
  }
  return std::nullopt;
}

std::string describe_raw_step(const runtime_api::Step* step) {
  if (step == nullptr) return "the end of the schedule";
  std::string text = fmt::format("thread {}: {} of {:#x}, value {:#x}", step->thread,
                                 get_operation_name(step->operation), step->object, step->value);
  if (is_atomic_operation(step->operation)) text += fmt::format(" -> {:#x}", step->stored_value);
  text += ", enabled threads";
  for (const ThreadId thread : step->enabled) text += fmt::format(" {}", thread);
  return text;
}

std::string describe_record(const Record& record) {
  if (record.divergence) return record.divergence->actual;
  if (record.blocked_cause) return *record.blocked_cause;
  std::string text = fmt::format("fingerprint {:016x}", record.fingerprint);
  for (const Finding& finding : record.findings) {
    text += fmt::format(", {} ({})", get_outcome_name(finding.kind), finding.message);
  }
  return record.findings.empty() ? text + ", pass" : text;
}

}  // namespace

std::optional<StepMismatch> StepHistory::find_mismatch(
    const Prefix& prefix, const std::vector<runtime_api::Step>& steps) {
  const Entry* nearest = nullptr;
  uint32_t fork_index = 0;
  Prefix ancestor;
  for (size_t depth = 0; depth <= prefix.size(); ++depth) {
    if (depth > 0) ancestor.push_back(prefix[depth - 1]);
    const auto entry = entries_.find(ancestor);
    if (entry == entries_.end()) continue;
    nearest = &entry->second;
    fork_index = depth < prefix.size() ? prefix[depth].step : UINT32_MAX;
    std::list<Prefix>& use_order = levels_by_depth_[depth].use_order;
    use_order.splice(use_order.end(), use_order, nearest->use_position);
  }
  return nearest != nullptr ? compare_steps(nearest->steps, steps, fork_index) : std::nullopt;
}

void StepHistory::add_steps(const Prefix& prefix, std::vector<runtime_api::Step> steps) {
  if (entries_.contains(prefix)) return;
  const size_t entry_bytes = estimate_entry_bytes(steps);
  while (used_bytes_ + entry_bytes > max_bytes_ && !entries_.empty()) evict_entry();
  Level& level = levels_by_depth_[prefix.size()];
  level.used_bytes += entry_bytes;
  used_bytes_ += entry_bytes;
  entries_.emplace(prefix,
                   Entry{std::move(steps), level.use_order.insert(level.use_order.end(), prefix)});
}

void StepHistory::evict_entry() {
  const auto get_used_bytes = [](const auto& element) { return element.second.used_bytes; };
  Level& level = std::ranges::max_element(levels_by_depth_, {}, get_used_bytes)->second;
  const size_t entry_bytes =
      estimate_entry_bytes(entries_.extract(level.use_order.front()).mapped().steps);
  level.use_order.pop_front();
  level.used_bytes -= entry_bytes;
  used_bytes_ -= entry_bytes;
}

Divergence describe_mismatch(const StepMismatch& mismatch,
                             const std::vector<runtime_api::Step>& steps,
                             const std::string& location) {
  return {mismatch.index, describe_raw_step(mismatch.expected ? &*mismatch.expected : nullptr),
          describe_raw_step(mismatch.index < steps.size() ? &steps[mismatch.index] : nullptr) +
              (location.empty() ? "" : ", at " + location)};
}

Divergence describe_mismatch(const Record& expected, const Record& actual) {
  return {std::nullopt, describe_record(expected), describe_record(actual)};
}

}  // namespace heddle
