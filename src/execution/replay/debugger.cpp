// gdb attaches to a test process that waits for its request, instead of starting it. The process
// thus has the same sandbox and the same addresses as in a run.
#include "execution/replay/debugger.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <thread>

#include "base/error.h"
#include "base/subprocess.h"
#include "execution/executor/factory.h"
#include "execution/executor/record_builder.h"
#include "execution/executor/recovery_runner.h"
#include "execution/executor/test_process.h"
#include "gdb_stops.h"

namespace heddle {
namespace {

// Returns the addresses of the schedule's unsuppressed races and uses after free.
std::vector<uint64_t> find_watched_addresses(const ProgramImage& image, const Prefix& prefix) {
  TestProcess process(image, runtime_api::Mode::kReplay);
  Symbolizer symbolizer(image, process.get_modules());
  RecordBuilder builder(symbolizer, image.get_manifest(), process);
  const runtime_api::ScheduleResult result =
      process.run_schedule(prefix, runtime_api::TraceDetail::kNone);
  std::vector<uint64_t> addresses;
  for (const runtime_api::RawFinding& finding : result.findings) {
    if (!builder.resolve_finding(finding).suppression.empty()) continue;
    for (const runtime_api::FindingSite& site : finding.sites) addresses.push_back(site.object);
  }
  return addresses;
}

TestProcess::Start select_start(const runtime_api::BatchRequest& request) {
  return request.initial_state.crash_count == 0 ? TestProcess::Start::kFirst
                                                : TestProcess::Start::kRecovery;
}

// A debugger gets one process. If the request's prefix has crashes, this runs the starts that they
// end, and makes `request` that of the last recovery run.
void skip_to_last_start(const ProgramImage& image, runtime_api::BatchRequest& request) {
  Prefix& prefix = request.prefixes.front();
  const auto is_crash = [](const PrefixEntry& entry) {
    return is_crash_kind(entry.choice.get_kind());
  };
  while (std::ranges::any_of(prefix, is_crash)) {
    const auto later_entries = std::span(prefix).subspan(count_first_start_entries(prefix));
    TestProcess process(image, runtime_api::Mode::kReplay, select_start(request));
    runtime_api::ScheduleResult result =
        std::move(process
                      .run_batch({.prefixes = {Prefix(prefix.data(), later_entries.data())},
                                  .initial_state = request.initial_state})
                      .front());
    if (result.summary.status != runtime_api::ScheduleStatus::kExecuted) {
      throw Error(ErrorCode::kInvalidInput,
                  fmt::format("the schedule does not reach its crash or power loss: {}",
                              make_record_text(result.detail)));
    }
    request.initial_state = std::move(result.crash_state);
    prefix = rebase_entries(later_entries, result.summary.step_count);
  }
}

// gdb writes to `ready_pipe` once its breakpoints are set.
pid_t start_gdb(const ProgramImage& image, pid_t process_id, int ready_pipe,
                const std::vector<std::string>& gdb_arguments) {
  const std::filesystem::path& directory = image.get_directory();
  const std::filesystem::path script_path = directory / "gdb_stops.py";
  write_file_atomically(script_path, kStopScript);

  std::vector<std::string> command = {
      "gdb",
      "--quiet",
      fmt::format("--se={}", (directory / image.get_executable_name()).string()),
      fmt::format("--pid={}", process_id),
      fmt::format("--init-eval-command=set solib-search-path {0}/lib:{0}", directory.string()),
      "--init-eval-command=set print thread-events off",
      fmt::format("--command={}", script_path.string()),
      fmt::format("--eval-command=dump binary value /proc/{}/fd/{} 1", getpid(), ready_pipe),
      "--eval-command=continue"};
  command.insert(command.end(), gdb_arguments.begin(), gdb_arguments.end());
  try {
    return spawn_process({.command = command});
  } catch (const Error& error) {
    throw Error(error.get_code(), fmt::format("{}; --gdb needs gdb in PATH", error.what()));
  }
}

}  // namespace

void debug_schedule(const Program& program, const Prefix& prefix,
                    const std::vector<std::string>& gdb_arguments) {
  check_machine_support();
  const ProgramImage image(program, std::filesystem::temp_directory_path());
  runtime_api::BatchRequest request{.prefixes = {prefix},
                                    .watched_addresses = find_watched_addresses(image, prefix)};
  skip_to_last_start(image, request);
  TestProcess process(image, runtime_api::Mode::kDebug, select_start(request));
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) throw_system_error("create a pipe");
  const FileDescriptor ready_reader(pipe_ends[0]);
  FileDescriptor ready_writer(pipe_ends[1]);

  const pid_t gdb_id = start_gdb(image, process.start_process(), ready_writer.get(), gdb_arguments);
  const std::jthread requester([&] {
    char byte = 0;
    if (TEMP_FAILURE_RETRY(read(ready_reader.get(), &byte, 1)) != 1) return;
    try {
      process.run_batch(request);
      process.close_connection();
    } catch (const Error&) {
      // The user ended the process or left gdb before the end of the schedule.
    }
  });
  const auto interrupt_handler = std::signal(SIGINT, SIG_IGN);  // Ctrl-C is for gdb.
  wait_for_process(gdb_id);
  std::signal(SIGINT, interrupt_handler);
  ready_writer.reset();
  process.cancel_execution();
}

}  // namespace heddle
