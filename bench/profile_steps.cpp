// Measures the cost of a step. One test process runs evenly spaced children of a program's root,
// in several rounds. The first round fills the cache, so the later ones have no misses.
// Only the steps from the forced switch on are counted.

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/file.h"
#include "execution/executor/test_process.h"
#include "search/schedule/tree.h"

namespace heddle {
namespace {

constexpr uint32_t kBatchTimeMs = 20;

struct Options {
  ProgramSource source{std::filesystem::current_path()};
  bool uses_replay = false;
  size_t schedule_count = 16;
  size_t round_count = 3;
};

std::vector<Prefix> select_children(const runtime_api::ScheduleResult& root, size_t count) {
  std::vector<PrefixEntry> entries;
  for (ChildCursor cursor(root.switch_points, {true, true}); cursor.is_valid();
       cursor.advance_cursor()) {
    entries.push_back(cursor.get_switch());
  }
  count = std::min(count, entries.size());
  std::vector<Prefix> prefixes;
  prefixes.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    prefixes.push_back({entries[index * entries.size() / count]});
  }
  return prefixes;
}

// Fingerprints are left out, since the addresses in libc follow the size of the runtime.
uint64_t hash_result(const runtime_api::ScheduleResult& result) {
  constexpr uint64_t kFactor = 0x9e3779b97f4a7c15;
  uint64_t hash = result.summary.step_count * kFactor + result.findings.size();
  for (const SwitchPointSpan& span : result.switch_points) {
    for (const uint64_t word : span.alternatives.words) hash = hash * kFactor + word;
    hash = (hash * kFactor + span.first_step) * kFactor + span.step_count;
  }
  return hash;
}

void profile_steps(const Options& options) {
  const TemporaryDirectory directory;
  const ProgramImage image(load_program(options.source), directory.get_path());
  TestProcess process(
      image, options.uses_replay ? runtime_api::Mode::kReplay : runtime_api::Mode::kMemoize);
  const std::vector<Prefix> prefixes =
      select_children(process.run_batch({{Prefix{}}}).front(), options.schedule_count);
  fmt::print("root: {:.2f} core-ms\n", 1e3 * process.get_cpu_seconds());
  for (size_t round = 0; round < options.round_count; ++round) {
    const double start_seconds = process.get_cpu_seconds();
    uint64_t step_count = 0;
    uint64_t hash = 0;
    for (auto next = prefixes.begin(); next != prefixes.end();) {
      for (const auto& result : process.run_batch({{next, prefixes.end()}, kBatchTimeMs})) {
        if (result.summary.status != runtime_api::ScheduleStatus::kExecuted) {
          fmt::print("{}: {}\n", format_prefix(*next), result.detail);
        }
        step_count += result.summary.step_count - next->back().step;
        hash += hash_result(result);
        ++next;
      }
    }
    const double seconds = process.get_cpu_seconds() - start_seconds;
    fmt::print("{} schedules of {} steps: {:.3f} core-ms each, {:.1f} ns per step, hash {:016x}\n",
               prefixes.size(), step_count / std::max<size_t>(prefixes.size(), 1),
               1e3 * seconds / prefixes.size(), 1e9 * seconds / step_count, hash);
  }
}

}  // namespace
}  // namespace heddle

int main(int argument_count, char** arguments) try {
  heddle::Options options;
  CLI::App app("Measures the cost of a step in children of a program's root.");
  app.option_defaults()->always_capture_default();
  app.add_flag("--replay", options.uses_replay, "Use the replaying process");
  app.add_option("--schedules", options.schedule_count);
  app.add_option("--rounds", options.round_count);
  app.add_option("--max-switch-step", options.source.settings.max_switch_step);
  app.add_option("command", options.source.command)->required();
  CLI11_PARSE(app, argument_count, arguments);
  heddle::profile_steps(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "profile_steps: {}\n", error.what());
  return 2;
}
