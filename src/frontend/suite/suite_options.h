// The settings that a suite file and the command line share. An unset member inherits its value.
// The key `max_steps` corresponds to the option --max-steps, and so on.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/run/run.h"

namespace heddle {

inline constexpr uint64_t kMaxSwitchLimit = 1'000'000;

struct ProgramOptions {
  std::optional<uint64_t> bound;
  std::optional<uint64_t> max_switches;
  std::optional<uint64_t> max_steps;
  std::optional<uint64_t> max_step_accesses;
  std::optional<uint64_t> step_cpu_limit_ms;
  std::optional<uint64_t> memory_limit_mib;
  std::optional<uint64_t> max_output_bytes;
  std::optional<uint64_t> max_spurious_events;
  std::optional<uint64_t> max_loop_iterations;
  std::optional<uint64_t> max_switch_step;
  std::optional<uint64_t> cpu_count;
  std::optional<uint64_t> max_stall_ms;  // The key is `max_stall`.
  std::optional<MemoryModel> memory_model;
  std::optional<uint32_t> faults;  // As in ScheduleSettings.
  std::optional<FileSystemModel> file_system;
  std::optional<std::vector<std::string>> recovery_arguments;
  std::optional<bool> race_check;
  std::optional<bool> leak_check;
  std::optional<bool> expects_failure;
  std::optional<uint64_t> skip_exit_code;
  std::optional<bool> gtest;
  std::optional<bool> catch2;
  std::optional<bool> doctest;
  std::optional<std::vector<std::string>> list_arguments;
  std::optional<std::vector<std::string>> case_arguments;
  std::optional<std::string> suppressions;
  // These accumulate instead of replacing the inherited values.
  std::vector<std::string> files;
  std::vector<std::string> commands;
  std::vector<std::string> allow_uninstrumented;
  std::map<std::string, std::string> environment;

  bool operator==(const ProgramOptions&) const = default;
};

struct IntegerOption {
  std::string_view key;
  std::optional<uint64_t> ProgramOptions::*member;
  uint64_t min;
  uint64_t max;
  const char* description;
};

inline constexpr auto kIntegerOptions = std::to_array<IntegerOption>({
    {"bound", &ProgramOptions::bound, 0, kMaxRunBound, "Preemptions per schedule"},
    {"max_switches", &ProgramOptions::max_switches, 0, kMaxSwitchLimit,
     "Forced switches per schedule, free ones included"},
    {"max_steps", &ProgramOptions::max_steps, 1, 100'000'000,
     "Steps after which a schedule is a hang or blocked"},
    {"max_step_accesses", &ProgramOptions::max_step_accesses, 1, INT64_MAX,
     "Memory accesses after which a step is a hang or blocked"},
    {"step_cpu_limit_ms", &ProgramOptions::step_cpu_limit_ms, 1, 86'400'000,
     "Ten times this CPU time without an instrumented access blocks a schedule"},
    {"memory_limit_mib", &ProgramOptions::memory_limit_mib, 1, 1 << 20,
     "Memory per schedule, and the size of its files"},
    {"max_output_bytes", &ProgramOptions::max_output_bytes, 0, 1 << 20, "Output kept per bug"},
    {"max_spurious_events", &ProgramOptions::max_spurious_events, 0, 1'000,
     "Spurious wakeups after the first step of a wait, per schedule"},
    {"max_loop_iterations", &ProgramOptions::max_loop_iterations, 1, 1'000'000,
     "Iterations of an endless or polling loop that have switch points"},
    {"max_switch_step", &ProgramOptions::max_switch_step, 1, INT32_MAX,
     "Only the steps below this one are switch points"},
    {"cpu_count", &ProgramOptions::cpu_count, 1, kMaxCpuCount,
     "The number of CPUs that the program sees"},
    {"skip_exit_code", &ProgramOptions::skip_exit_code, 1, 255,
     "The exit code with which a test skips itself"},
});

// A setting whose value is text.
struct TextOption {
  std::string_view key;
  const char* type_name;
  const char* description;
  void (*parse_value)(std::string_view text, ProgramOptions& options);  // Throws kInvalidInput.
};

extern const std::array<TextOption, 3> kTextOptions;

// Parses the names of faults, separated by commas, or "none". Throws kInvalidInput.
uint32_t parse_fault_list(std::string_view text);

struct SuiteOptions {
  std::optional<int64_t> deadline_ms;
  std::optional<uint64_t> priority;
  std::optional<bool> fail_fast;
  std::optional<std::string> executor;  // "auto" or "replay".
  ProgramOptions program;
  bool keep_going = false;  // Only an option sets it.
};

}  // namespace heddle
