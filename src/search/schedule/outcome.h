// The properties of each Outcome. Code asks these instead of listing or comparing outcomes, so a
// new one needs only its row here.
#pragma once

#include <array>
#include <string_view>

#include "search/schedule/record.h"

namespace heddle {

enum class OutcomeClass : uint8_t {
  kNoBug,
  kFailure,  // One thread ends the schedule. A finding has that thread's site.
  kWait,     // The schedule cannot end. A finding has a site for each unfinished thread.
  kMemory,   // The schedule goes on. A finding starts with the invalid access or the allocation.
};

struct OutcomeProperties {
  std::string_view name;  // As in reports, such as "pass" or "data_race".
  OutcomeClass outcome_class;
  // Whether an earlier access is a part of the location, and race: rules apply.
  bool is_conflict = false;
};

// By Outcome.
inline constexpr auto kOutcomeProperties = std::to_array<OutcomeProperties>({
    {"pass", OutcomeClass::kNoBug},
    {"assertion", OutcomeClass::kFailure},
    {"crash", OutcomeClass::kFailure},
    {"exit_code", OutcomeClass::kFailure},
    {"deadlock", OutcomeClass::kWait},
    {"hang", OutcomeClass::kWait},
    {"data_race", OutcomeClass::kMemory, true},
    {"use_after_free", OutcomeClass::kMemory, true},
    {"buffer_overflow", OutcomeClass::kMemory},
    {"timing_assumption", OutcomeClass::kNoBug},
    {"memory_leak", OutcomeClass::kMemory},
    {"uninitialized_read", OutcomeClass::kMemory},
});
static_assert(kOutcomeProperties.size() == static_cast<size_t>(kLastOutcome) + 1);

// These throw std::out_of_range for a value above kLastOutcome.
constexpr const OutcomeProperties& get_outcome_properties(Outcome outcome) {
  return kOutcomeProperties.at(static_cast<size_t>(outcome));
}

constexpr std::string_view get_outcome_name(Outcome outcome) {
  return get_outcome_properties(outcome).name;
}

constexpr bool is_bug_outcome(Outcome outcome) {
  return get_outcome_properties(outcome).outcome_class != OutcomeClass::kNoBug;
}

constexpr bool is_wait_outcome(Outcome outcome) {
  return get_outcome_properties(outcome).outcome_class == OutcomeClass::kWait;
}

constexpr bool is_memory_outcome(Outcome outcome) {
  return get_outcome_properties(outcome).outcome_class == OutcomeClass::kMemory;
}

constexpr bool is_conflict_outcome(Outcome outcome) {
  return get_outcome_properties(outcome).is_conflict;
}

constexpr bool ends_schedule(Outcome outcome) {
  return is_bug_outcome(outcome) && !is_memory_outcome(outcome);
}

}  // namespace heddle
