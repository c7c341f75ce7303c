#pragma once

#include <cstdint>

namespace heddle {

// The version of the scheduling rules in docs/semantics.md. A stored program contains its runtime,
// which implements its own version, so all earlier versions remain executable.
inline constexpr uint32_t kSemanticsVersion = 2;

// The settings that the runtime applies to each schedule. They are part of a program's identity.
struct ScheduleSettings {
  uint64_t max_step_accesses = 4'000'000'000;  // Instrumented accesses in one step.
  uint32_t max_steps = 1'000'000;
  uint32_t step_cpu_limit_ms = 3'000;  // CPU time without a step or an instrumented access.
  uint32_t memory_limit_mib = 4'096;
  uint32_t max_output_bytes = 16'384;
  uint32_t max_spurious_events = 0;  // Spurious wakeups and weak compare-exchange failures.
  bool race_check = true;            // Detect data races and use after free.

  bool operator==(const ScheduleSettings&) const = default;
};

}  // namespace heddle
