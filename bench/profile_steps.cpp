// Measures the cost of a step. One test process runs evenly spaced children of a program's root,
// in several rounds. The first round fills the cache, so the later ones have no misses.

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/file.h"
#include "execution/executor/test_process.h"
#include "search/schedule/tree.h"

namespace heddle {
namespace {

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
size_t hash_result(runtime_api::ScheduleResult& result) {
  std::string text = fmt::format("{} {}", result.summary.step_count, result.findings.size());
  for (const SwitchPointSpan& span : result.switch_points) {
    text += fmt::format(" {} {} {}", span.first_step, span.step_count,
                        span.get_first_choice().get_code() + span.alternatives.size());
  }
  return std::hash<std::string>()(text);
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
    for (const Prefix& prefix : prefixes) {
      runtime_api::ScheduleResult result = std::move(process.run_batch({{prefix}}).front());
      if (result.summary.status != runtime_api::ScheduleStatus::kExecuted) {
        fmt::print("{}: {}\n", format_prefix(prefix), result.detail);
      }
      step_count += result.summary.step_count;
      hash += hash_result(result);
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
