#include "runtime/host/scheduler/counter_probe.h"

#include <cstdlib>

namespace heddle::runtime {
namespace {

constexpr uint64_t kMaxProbedStackBytes = 64 * 1024;
constexpr int64_t kMinTimeChangeRatio = 2;

void append_words(std::vector<uint32_t>& words, const auto& value) {
  const auto parts = std::bit_cast<std::array<uint32_t, sizeof value / sizeof(uint32_t)>>(value);
  words.insert(words.end(), parts.begin(), parts.end());
}

int64_t compute_distance(uint32_t earlier, uint32_t later) {
  return std::abs(int64_t{static_cast<int32_t>(later - earlier)});
}

}  // namespace

bool CounterProbe::read_words(Machine& machine, ThreadId thread, const Context& context,
                              Words& words) {
  const AddressRange stack = get_stack_range(thread, context);
  if (!stack.contains(context.rsp) || stack.end - context.rsp > kMaxProbedStackBytes) return false;
  words.clear();
  append_words(words, context);
  for (uint64_t address = context.rsp; address < stack.end; address += sizeof(uint64_t)) {
    Word value = 0;
    if (!machine.read_word(address, sizeof(uint64_t), value)) return false;
    append_words(words, static_cast<uint64_t>(value));
  }
  return true;
}

bool CounterProbe::add_reading(Machine& machine, ThreadId thread, const Context& context,
                               int64_t index) {
  if (index == 0) {
    may_have_counter_ = false;
    rip_ = context.rip;
  }
  const size_t number = index / kIntervalReadingCount;
  if (may_have_counter_ || index % kIntervalReadingCount != 0 || number >= snapshots_.size()) {
    return false;
  }
  const auto& [first, second, third] = snapshots_;
  may_have_counter_ = context.rip != rip_ ||
                      !read_words(machine, thread, context, snapshots_[number]) ||
                      snapshots_[number].size() != first.size();
  if (may_have_counter_ || number + 1 != snapshots_.size()) return false;
  for (size_t word = 0; word < first.size(); ++word) {
    const int64_t short_change = compute_distance(second[word], third[word]);
    may_have_counter_ |= short_change != 0 && compute_distance(first[word], second[word]) <=
                                                  kMinTimeChangeRatio * short_change;
  }
  return !may_have_counter_;
}

}  // namespace heddle::runtime
