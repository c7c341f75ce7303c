// One alternative at a step: a thread, or a deviation with a kind and an index.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string_view>

#include "search/schedule/thread_set.h"

namespace heddle {

// The values are stored.
enum class ChoiceKind : uint8_t {
  kThread = 0,
  kStall = 1,  // The index is the thread whose sleep or timeout ends.
  kIneffectiveYields = 2,
  kStaleRead = 3,     // Index 0 is the newest of the older stores.
  kDelayedStore = 4,  // Index 0 is the latest of the earlier positions.
  kSpuriousEvent = 5,
  kOtherReuse = 6,
  // From here on, the index numbers the offers of the step. The next three kinds are offered only
  // at the first eligible call of each thread and call stack.
  kShortTransfer = 7,
  kLateReading = 8,   // The thread is delayed before it reads the clock.
  kEqualReading = 9,  // The reading is 1 ns after the previous one.
  // The faults. Those in ScheduleSettings::faults are offered at every eligible call.
  kWriteFault = 10,
  kSyncFault = 11,
  kReadFault = 12,
  kMetadataFault = 13,
  kConnectionFault = 14,
  kReordering = 15,
  kLoss = 16,
  // The steps after one of these two are those of the recovery run.
  kCrash = 17,
  kPowerLoss = 18,
};

inline constexpr ChoiceKind kFirstFaultKind = ChoiceKind::kWriteFault;
inline constexpr ChoiceKind kLastFaultKind = ChoiceKind::kPowerLoss;

constexpr bool is_fault_kind(ChoiceKind kind) {
  return kind >= kFirstFaultKind && kind <= kLastFaultKind;
}

constexpr bool is_crash_kind(ChoiceKind kind) {
  return kind == ChoiceKind::kCrash || kind == ChoiceKind::kPowerLoss;
}

struct ChoiceKindName {
  std::string_view keyword;  // Precedes the index in the text of a prefix, and names a fault.
  std::string_view description;
};

// By ChoiceKind.
inline constexpr auto kChoiceKindNames = std::to_array<ChoiceKindName>({
    {"", "thread"},
    {"stall", "stall"},
    {"yields", "ineffective yields"},
    {"stale", "stale read"},
    {"delay", "delayed store"},
    {"spurious", "spurious event"},
    {"reuse", "other reuse"},
    {"short", "short transfer"},
    {"late", "late clock reading"},
    {"equal", "equal clock reading"},
    {"write", "write fault"},
    {"sync", "sync fault"},
    {"read", "read fault"},
    {"metadata", "metadata fault"},
    {"connection", "connection fault"},
    {"reordering", "reordering"},
    {"loss", "datagram loss"},
    {"crash", "crash"},
    {"power_loss", "power loss"},
});

constexpr const ChoiceKindName& get_choice_kind_name(ChoiceKind kind) {
  return kChoiceKindNames[static_cast<size_t>(kind)];
}

// Choices are ordered by kind, then by index. Those in the bounds of key ranges may be invalid.
class Choice {
 public:
  // Indexes are below this, so that a ThreadSet can hold them.
  static constexpr uint32_t kIndexLimit = ThreadSet::kEnd;

  constexpr Choice() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): a thread is a choice.
  constexpr Choice(ThreadId thread) : code_(thread) {}
  constexpr Choice(ChoiceKind kind, uint32_t index)
      : code_(static_cast<uint32_t>(kind) * kCodesPerKind + index) {}

  // The bound above all choices.
  static constexpr Choice get_end() { return kEndCode; }
  // A bound above this choice and not above any later one of a schedule.
  constexpr Choice get_successor() const { return code_ + 1; }

  constexpr bool is_valid() const {
    return code_ / kCodesPerKind < kChoiceKindNames.size() && get_index() < kIndexLimit;
  }
  constexpr bool is_deviation() const { return code_ >= kCodesPerKind; }
  constexpr ChoiceKind get_kind() const { return static_cast<ChoiceKind>(code_ / kCodesPerKind); }
  constexpr uint32_t get_index() const { return code_ % kCodesPerKind; }

  bool operator==(const Choice&) const = default;
  constexpr std::strong_ordering operator<=>(const Choice& other) const {
    return get_rank() <=> other.get_rank();
  }
  // The stored form.
  constexpr uint32_t get_code() const { return code_; }
  static constexpr Choice from_code(uint32_t code) { return code; }
  void visit_fields(auto& visit) { visit(code_); }

 private:
  static constexpr uint32_t kCodesPerKind = 2 * kIndexLimit;
  // Chunks of format version 1 have this code in their end keys.
  static constexpr uint32_t kEndCode = kIndexLimit;

  constexpr uint64_t get_rank() const { return code_ == kEndCode ? UINT64_MAX : code_; }

  uint32_t code_ = 0;
};

}  // namespace heddle
