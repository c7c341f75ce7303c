#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "search/schedule/choice.h"

namespace heddle {

// The version of the scheduling rules in docs/users/semantics.md. A release executes only its own.
// Raise it with every release that changes the bytes of a record, in the runtime or in the
// executor.
inline constexpr uint32_t kSemanticsVersion = 6;

// The values are stored.
enum class MemoryModel : uint8_t {
  kSequentialConsistency = 0,
  kCpp20 = 1,  // With stale reads and delayed stores.
};

// By MemoryModel.
inline constexpr std::array<std::string_view, 2> kMemoryModelNames = {"sequential_consistency",
                                                                      "c++20"};

constexpr std::string_view get_memory_model_name(MemoryModel model) {
  return kMemoryModelNames[model == MemoryModel::kCpp20 ? 1 : 0];
}

// What a power loss may undo; see docs/users/faults.md. The values are stored.
enum class FileSystemModel : uint8_t { kOrdered = 0, kPosix = 1 };

// By FileSystemModel.
inline constexpr std::array<std::string_view, 2> kFileSystemNames = {"ordered", "posix"};

constexpr std::string_view get_file_system_name(FileSystemModel model) {
  return kFileSystemNames[model == FileSystemModel::kPosix ? 1 : 0];
}

// The bit of `kind` in ScheduleSettings::faults. The values are stored.
constexpr uint32_t get_fault_bit(ChoiceKind kind) {
  return 1U << (static_cast<int>(kind) - static_cast<int>(kFirstFaultKind));
}

// The ScheduleSettings::max_stall_ms for max_stall = "unlimited".
inline constexpr uint64_t kUnlimitedStall = 0;

inline constexpr uint32_t kDefaultCpuCount = 8;
inline constexpr uint32_t kReducedCpuCount = 2;  // What reports suggest for a large tree.
inline constexpr uint32_t kMaxCpuCount = 64;

// The settings that the runtime applies to each schedule. They are part of a program's identity.
struct ScheduleSettings {
  uint64_t max_step_accesses = 4'000'000'000;  // Instrumented accesses in one step.
  uint64_t max_stall_ms = 1'000;               // Or kUnlimitedStall.
  uint32_t max_steps = 1'000'000;
  uint32_t step_cpu_limit_ms = 3'000;  // CPU time without a step or an instrumented access.
  uint32_t memory_limit_mib = 4'096;
  uint32_t max_output_bytes = 16'384;
  uint32_t max_spurious_events = 0;  // Spurious wakeups and weak compare-exchange failures.
  uint32_t max_loop_iterations = 3;  // Of an endless or polling loop, with switch points.
  uint32_t max_switch_step = 0;      // If not 0, only lower steps are switch points.
  uint32_t cpu_count = kDefaultCpuCount;
  uint32_t faults = 0;     // A mask of get_fault_bit.
  bool race_check = true;  // Detect data races and use after free.
  MemoryModel memory_model = MemoryModel::kCpp20;
  FileSystemModel file_system = FileSystemModel::kOrdered;
  bool expects_failure = false;  // Exit code 0 fails, and all others pass.
  uint32_t skip_exit_code = 0;   // If not 0, this exit code passes.
  bool leak_check = true;        // It has no effect without race_check.

  bool is_failing_exit_code(uint64_t exit_code) const {
    if (exit_code == 0) return expects_failure;
    return !expects_failure && exit_code != skip_exit_code;
  }

  bool checks_leaks() const { return leak_check && race_check; }
  bool has_fault(ChoiceKind kind) const { return (faults & get_fault_bit(kind)) != 0; }
  bool has_crash_faults() const {
    return has_fault(ChoiceKind::kCrash) || has_fault(ChoiceKind::kPowerLoss);
  }
  // Returns UINT64_MAX if there is no limit.
  uint64_t get_max_stall_ns() const {
    constexpr uint64_t kNanosecondsPerMillisecond = 1'000'000;
    const bool is_unlimited =
        max_stall_ms == kUnlimitedStall || max_stall_ms > UINT64_MAX / kNanosecondsPerMillisecond;
    return is_unlimited ? UINT64_MAX : max_stall_ms * kNanosecondsPerMillisecond;
  }
  // Returns UINT32_MAX if there is no limit.
  uint32_t get_switch_step_limit() const {
    return max_switch_step != 0 ? max_switch_step : UINT32_MAX;
  }
  bool operator==(const ScheduleSettings&) const = default;
};

}  // namespace heddle
