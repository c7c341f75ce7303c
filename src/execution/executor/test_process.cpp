#include "execution/executor/test_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/text.h"
#include "execution/executor/expected_deaths.h"
#include "execution/executor/process_setup.h"
#include "execution/executor/recovery_runner.h"
#include "execution/executor/response_validation.h"
#include "execution/executor/slow_time.h"
#include "execution/sandbox/process_activity.h"
#include "runtime_api/snapshot_mismatch.h"
#include "runtime_api/wire.h"

namespace heddle {
namespace {

// A process that is idle for this many consecutive intervals is blocked or stopped. Several short
// intervals, unlike one long one, do not expire when the whole machine is paused.
constexpr int kActivityIntervalSeconds = 5;
constexpr int kMaxIdleIntervalCount = 4;
// A slower process is killed instead of kept.
constexpr int kSessionEndTimeoutMs = 500;

// Returns false if `process_group` stays idle while no source has data.
bool wait_until_readable(std::span<pollfd> sources, pid_t process_group) {
  uint64_t cpu_ticks = 0;
  for (int idle_count = 0; idle_count < kMaxIdleIntervalCount;) {
    const int ready_count = poll(sources.data(), sources.size(), kActivityIntervalSeconds * 1000);
    if (ready_count > 0) return true;
    if (ready_count < 0) continue;
    const ProcessActivity activity = measure_group_activity(process_group);
    idle_count = activity.is_busy || activity.cpu_ticks != cpu_ticks ? 0 : idle_count + 1;
    cpu_ticks = activity.cpu_ticks;
  }
  return false;
}

// Returns the peer of `socket`.
FileDescriptor create_socket_pair(FileDescriptor& socket) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw_system_error("create the control socket");
  }
  socket.reset(sockets[0]);
  return FileDescriptor(sockets[1]);
}

// Bounds the wait for a process that stops in the middle of a message.
void set_transfer_timeouts(int socket) {
  const timeval timeout{.tv_sec = 120};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    if (setsockopt(socket, SOL_SOCKET, option, &timeout, sizeof timeout) != 0) {
      throw_system_error("set the control socket's timeout");
    }
  }
}

constexpr uint8_t kStepLimits = runtime_api::kStepLimit | runtime_api::kSequentialStepLimit;

bool has_exceeded_step_limit(const runtime_api::ScheduleResult& result) {
  return (result.summary.exceeded_limit & kStepLimits) != 0;
}

bool is_plain_root(const runtime_api::BatchRequest& request) {
  return request.prefixes.size() == 1 && request.prefixes.front().empty() &&
         !request.is_sampled() && request.time_control == runtime_api::TimeControl::kNone &&
         !request.tracks_control_plan;
}

}  // namespace

TestProcess::TestProcess(const ProgramImage& image, runtime_api::Mode mode,
                         int shared_cache_descriptor)
    : TestProcess(image, mode, Start::kFirst) {
  shared_cache_descriptor_ = shared_cache_descriptor;
  if (image.get_manifest().settings.has_crash_faults()) {
    recovery_runner_ = std::make_unique<RecoveryRunner>(image, mode);
  }
}

TestProcess::TestProcess(const ProgramImage& image, runtime_api::Mode mode, Start start)
    : image_(image),
      mode_(mode),
      arguments_(start == Start::kFirst ? image.get_manifest().arguments
                                        : image.get_manifest().recovery_arguments) {}

TestProcess::~TestProcess() { stop_process(); }

double TestProcess::get_cpu_seconds() const {
  return previous_cpu_seconds_ + current_cpu_seconds_ +
         (recovery_runner_ ? recovery_runner_->get_cpu_seconds() : 0);
}

ActivityTimes TestProcess::get_memoizer_times() const {
  ActivityTimes times = memoizer_timer_.get_times();
  if (recovery_runner_) times.add_times(recovery_runner_->get_memoizer_times());
  return times;
}

void TestProcess::wait_or_fail(std::span<pollfd> sources) {
  while (!wait_until_readable(sources, process_->get_process_id())) {
    if (mode_ != runtime_api::Mode::kDebug) fail_process("was stopped or blocked in a system call");
  }
}

// Returns once the response to `request` arrives.
void TestProcess::serve_commands(const runtime_api::BatchRequest& request) {
  const std::unique_ptr<CommandServer> server =
      image_.create_command_server(!request.repeats_commands);
  std::array<pollfd, 2> sources{{{socket_.get(), POLLIN}, {command_socket_.get(), POLLIN}}};
  for (wait_or_fail(sources); sources[0].revents == 0; wait_or_fail(sources)) {
    bool is_valid = false;
    try {
      is_valid = server->serve_query(command_socket_.get());
    } catch (const Error&) {
      reap_process();
      throw;
    }
    if (!is_valid) fail_process("sent an invalid query for a command");
  }
  previous_cpu_seconds_ += server->get_cpu_seconds();
}

void TestProcess::receive_or_fail(auto& message) {
  pollfd source{socket_.get(), POLLIN};
  wait_or_fail({&source, 1});
  if (!runtime_api::receive_message(socket_.get(), message)) {
    fail_process("ended without a response");
  }
}

pid_t TestProcess::start_process() {
  is_configured_ = false;
  session_start_cpu_seconds_ = 0;

  {
    const FileDescriptor child_socket = create_socket_pair(socket_);
    if (mode_ != runtime_api::Mode::kDebug) set_transfer_timeouts(socket_.get());
    const FileDescriptor null_device = open_file("/dev/null", O_RDWR);
    const FileDescriptor image = open_file(image_.get_directory(), O_PATH);
    SandboxOptions options = make_sandbox_options(image_, mode_, arguments_);
    options.descriptors = {{STDIN_FILENO, null_device.get()},
                           {STDOUT_FILENO, null_device.get()},
                           {STDERR_FILENO, null_device.get()},
                           {runtime_api::kControlDescriptor, child_socket.get()},
                           {kImageDescriptor, image.get()}};
    FileDescriptor child_command_socket;
    if (image_.has_commands()) {
      child_command_socket = create_socket_pair(command_socket_);
      set_transfer_timeouts(command_socket_.get());
      options.descriptors[runtime_api::kCommandDescriptor] = child_command_socket.get();
    }

    const std::lock_guard lock(mutex_);
    if (is_cancelled_) throw Error(ErrorCode::kUnavailable, "the execution was cancelled");
    process_ = std::make_unique<SandboxedProcess>(options);
  }

  runtime_api::Hello hello;
  receive_or_fail(hello);
  if (hello.protocol_version != runtime_api::kProtocolVersion ||
      hello.semantics_version != kSemanticsVersion) {
    stop_process();
    throw Error(ErrorCode::kPermissionDenied,
                fmt::format("the program's runtime has protocol version {} and semantics version "
                            "{}, expected {} and {}; rebuild it with this release of Heddle",
                            hello.protocol_version, hello.semantics_version,
                            runtime_api::kProtocolVersion, kSemanticsVersion));
  }
  return process_->get_process_id();
}

std::string TestProcess::make_start_key() const {
  SandboxOptions options = make_sandbox_options(image_, mode_, arguments_);
  // A manifest is the one canonical encoding of the settings.
  Manifest manifest = image_.get_manifest();
  manifest.arguments = std::move(options.command);
  manifest.root_fingerprint = 0;
  return fmt::format(
      "{} {} {} {} {} {} {} {}", image_.get_directory().string(), static_cast<int>(mode_),
      is_long_test_, fmt::join(death_rules_.expected_sites, ","), death_rules_.hidden_site,
      death_rules_.has_store_steps, options.working_directory.string(), encode_manifest(manifest));
}

bool TestProcess::begin_session() {
  is_long_test_ = has_long_recovery_ || image_.get_length() >= ProgramImage::Length::kLong;
  if (const auto rules = image_.get_death_rules(); rules && !has_own_death_rules_)
    death_rules_ = *rules;
  if (!process_) {
    if (std::optional<IdleProcess> idle =
            ProcessPool::get_instance().take_process(make_start_key())) {
      socket_ = std::move(idle->socket);
      command_socket_ = std::move(idle->command_socket);
      session_start_cpu_seconds_ = idle->cpu_seconds;
      is_configured_ = true;
      const std::lock_guard lock(mutex_);
      if (is_cancelled_) throw Error(ErrorCode::kUnavailable, "the execution was cancelled");
      process_ = std::move(idle->process);
    } else {
      start_process();
    }
  }
  is_configured_ = is_configured_ || send_configuration(socket_.get(), image_.get_manifest(), mode_,
                                                        is_long_test_, death_rules_);
  const runtime_api::Session session{
      arguments_,         shared_cache_descriptor_ >= 0,
      watched_addresses_, has_slow_time_,
      max_snapshot_step_, expects_early_faults_ && !has_tried_earlier_snapshot_};
  const runtime_api::DescriptorMessage descriptor(shared_cache_descriptor_);
  return is_configured_ && runtime_api::send_message(socket_.get(), session) &&
         (!session.has_shared_cache ||
          TEMP_FAILURE_RETRY(sendmsg(socket_.get(), &descriptor.header, MSG_NOSIGNAL)) == 1);
}

// Returns false if the process cannot serve another session.
bool TestProcess::end_session() {
  pollfd source{socket_.get(), POLLIN};
  runtime_api::SessionEnd end;
  if (!has_session_ || mode_ == runtime_api::Mode::kDebug ||
      !runtime_api::send_message(socket_.get(), runtime_api::BatchRequest{}) ||
      poll(&source, 1, kSessionEndTimeoutMs) != 1 ||
      !runtime_api::receive_message(socket_.get(), end)) {
    return false;
  }
  const double cpu_seconds = static_cast<double>(end.cpu_time_us) / 1e6;
  previous_cpu_seconds_ +=
      std::max(std::exchange(current_cpu_seconds_, 0), cpu_seconds - session_start_cpu_seconds_);
  has_session_ = false;
  IdleProcess idle{image_.get_directory(), make_start_key(), nullptr,
                   std::move(socket_),     cpu_seconds,      std::move(command_socket_)};
  {
    const std::lock_guard lock(mutex_);
    idle.process = std::move(process_);
  }
  ProcessPool::get_instance().add_process(std::move(idle));
  return true;
}

bool TestProcess::reuses_process() {
  set_busy(true);
  require_session();
  set_busy(false);
  return session_start_cpu_seconds_ > 0;
}

void TestProcess::require_session() {
  has_session_ = has_session_ || begin_session();
  if (!has_session_) fail_process("did not accept a request");
}

void TestProcess::set_busy(bool is_busy) {
  const std::lock_guard lock(mutex_);
  if (is_busy && is_cancelled_) throw Error(ErrorCode::kUnavailable, "the execution was cancelled");
  is_busy_ = is_busy;
}

std::vector<runtime_api::ScheduleResult> TestProcess::run_batch(
    const runtime_api::BatchRequest& request) {
  using enum ProgramImage::TimeScale;
  if (image_.get_time_scale() == kUnknown) {
    // An executor begins with the root anyway, and nearly always keeps that result.
    const bool is_root = mode_ == runtime_api::Mode::kReplay && is_plain_root(request);
    std::vector<runtime_api::ScheduleResult> results;
    if (is_root) results = run_starts(request);
    if (is_root && results.front().summary.status == runtime_api::ScheduleStatus::kFailed)
      return results;
    image_.set_time_scale(choose_time_scale(is_root ? &results.front() : nullptr));
    if (is_root && image_.get_time_scale() == kDefault) return results;
  }
  if (has_slow_time_ != (image_.get_time_scale() == kSlow)) {
    if (has_session_) stop_process();
    has_slow_time_ = true;
  }
  if (recovery_runner_) {
    return recovery_runner_->run_batch(request, std::bind_front(&TestProcess::run_starts, this));
  }
  if (initial_state_.crash_count == 0) return run_starts(request);
  runtime_api::BatchRequest recovery_request = request;
  recovery_request.initial_state = initial_state_;
  return run_starts(recovery_request);
}

ProgramImage::TimeScale TestProcess::choose_time_scale(const runtime_api::ScheduleResult* root) {
  const auto run_root = [&](bool has_slow_time) {
    TestProcess process(image_, runtime_api::Mode::kReplay, Start::kFirst);
    process.has_slow_time_ = has_slow_time;
    const runtime_api::BatchRequest request{.prefixes = {Prefix{}}};
    runtime_api::ScheduleResult result = std::move(
        (has_slow_time ? process.exchange_batch(request) : process.run_starts(request)).front());
    previous_cpu_seconds_ += process.get_cpu_seconds();
    if (result.summary.status != runtime_api::ScheduleStatus::kFailed) return result;
    throw Error(ErrorCode::kUnavailable,
                "schedule root could not run: " + escape_terminal_text(result.detail));
  };
  std::optional<runtime_api::ScheduleResult> own_root;
  if (root == nullptr) root = &own_root.emplace(run_root(false));
  return needs_slow_time(*root, [&] { return run_root(true); }) ? ProgramImage::TimeScale::kSlow
                                                                : ProgramImage::TimeScale::kDefault;
}

std::vector<runtime_api::ScheduleResult> TestProcess::run_starts(
    const runtime_api::BatchRequest& request) {
  if (mode_ == runtime_api::Mode::kMemoize &&
      image_.get_length() == ProgramImage::Length::kTooLongToMemoize) {
    return {{{.status = runtime_api::ScheduleStatus::kNeedsReplay}, runtime_api::kLongTestCause}};
  }
  const bool is_recovery = request.initial_state.crash_count != 0;
  // A debugger's process cannot be restarted.
  if (mode_ == runtime_api::Mode::kDebug && is_recovery) {
    has_long_recovery_ = is_recovery_long(request.initial_state);
  }
  std::vector<runtime_api::ScheduleResult> results = run_on_fitting_snapshot(request);
  if (mode_ != runtime_api::Mode::kDebug &&
      std::ranges::any_of(results, may_depend_on_death_rules) && update_death_rules()) {
    stop_process();
    results = run_on_fitting_snapshot(request);
  }
  if (request.prefixes.front().empty() && results.front().detail == runtime_api::kLongTestCause &&
      !is_recovery && max_snapshot_step_ == UINT32_MAX && request.sample.depth == 0 &&
      request.trace_detail == runtime_api::TraceDetail::kNone) {
    image_.set_length(ProgramImage::Length::kTooLongToMemoize);
  }
  if (is_long_test_ || mode_ == runtime_api::Mode::kDebug ||
      std::ranges::none_of(results, has_exceeded_step_limit)) {
    return results;
  }
  if (image_.get_length() == ProgramImage::Length::kUnknown) measure_root_length();
  if (image_.get_length() == ProgramImage::Length::kShort) {
    // RecoveryExecutor replays a hang of a memoizing process.
    if (is_recovery && !runtime_api::is_memoizing_mode(mode_) &&
        is_recovery_long(request.initial_state)) {
      return run_long_recovery(request);
    }
    return results;
  }
  stop_process();
  return run_on_fitting_snapshot(request);
}

bool TestProcess::is_recovery_long(const runtime_api::CrashState& state) {
  TestProcess process(image_, runtime_api::Mode::kReplay, Start::kRecovery);
  process.has_slow_time_ = has_slow_time_;
  const runtime_api::ScheduleResult result =
      std::move(process.exchange_batch({.prefixes = {Prefix{}}, .initial_state = state}).front());
  previous_cpu_seconds_ += process.get_cpu_seconds();
  if (result.summary.status == runtime_api::ScheduleStatus::kFailed) {
    throw Error(ErrorCode::kUnavailable,
                "a recovery run could not run: " + escape_terminal_text(result.detail));
  }
  return (result.summary.approached_limits & kStepLimits) != 0;
}

// The next request may have another state, so the session lasts only for this one.
std::vector<runtime_api::ScheduleResult> TestProcess::run_long_recovery(
    const runtime_api::BatchRequest& request) {
  stop_process();
  has_long_recovery_ = true;
  try {
    require_session();
  } catch (const Error&) {
    has_long_recovery_ = false;
    throw;
  }
  has_long_recovery_ = false;
  std::vector<runtime_api::ScheduleResult> results = run_on_fitting_snapshot(request);
  stop_process();
  return results;
}

runtime_api::ScheduleResult TestProcess::run_separate_root(
    const runtime_api::DeathRules& death_rules) {
  TestProcess process(image_, runtime_api::Mode::kReplay);
  process.has_slow_time_ = has_slow_time_;
  process.death_rules_ = death_rules;
  process.has_own_death_rules_ = true;
  runtime_api::ScheduleResult root =
      std::move(process.exchange_batch({.prefixes = {Prefix{}}}).front());
  previous_cpu_seconds_ += process.get_cpu_seconds();
  if (root.summary.status == runtime_api::ScheduleStatus::kFailed) {
    throw Error(ErrorCode::kUnavailable,
                "the root schedule could not run: " + escape_terminal_text(root.detail));
  }
  return root;
}

bool TestProcess::update_death_rules() {
  if (!image_.get_death_rules())
    image_.set_death_rules(
        find_death_rules(std::bind_front(&TestProcess::run_separate_root, this)));
  return *image_.get_death_rules() != death_rules_;
}

void TestProcess::measure_root_length() {
  runtime_api::ScheduleResult root = run_separate_root(death_rules_);
  // The length is that of the root under the final rules, whichever schedule has run first.
  if (may_depend_on_death_rules(root) && update_death_rules())
    root = run_separate_root(*image_.get_death_rules());
  using enum ProgramImage::Length;
  image_.set_length((root.summary.approached_limits & kStepLimits) != 0 ? kLong : kShort);
}

std::vector<runtime_api::ScheduleResult> TestProcess::run_on_fitting_snapshot(
    const runtime_api::BatchRequest& request) {
  set_busy(true);
  std::vector<runtime_api::ScheduleResult> results = exchange_batch(request);
  const uint32_t first_fault_step =
      std::ranges::min_element(results, {}, &runtime_api::ScheduleResult::first_fault_step)
          ->first_fault_step;
  if (first_fault_step != UINT32_MAX && !std::exchange(has_tried_earlier_snapshot_, true)) {
    // Only a snapshot at the first thread creation has this hash.
    const uint64_t initial_state_hash = results.front().initial_state_hash;
    move_snapshot(first_fault_step);
    results = exchange_batch(request);
    if (initial_state_hash != 0) results.front().initial_state_hash = initial_state_hash;
  }
  if (runtime_api::is_snapshot_mismatch(results.front()) &&
      add_watched_addresses(results.front())) {
    stop_process();
    results = exchange_batch(request);
  }
  if (results.size() > 1 && runtime_api::is_snapshot_mismatch(results.back())) results.pop_back();
  set_busy(false);
  return results;
}

// Keeps the later snapshot if the root needs a replay from the earlier one, as it does if the steps
// between the two change the real memory mappings.
void TestProcess::move_snapshot(uint32_t first_fault_step) {
  stop_process();
  max_snapshot_step_ = first_fault_step;
  try {
    const runtime_api::ScheduleResult root = exchange_batch({.prefixes = {Prefix{}}}).front();
    if (root.summary.status == runtime_api::ScheduleStatus::kExecuted ||
        runtime_api::is_snapshot_mismatch(root)) {
      return;
    }
  } catch (const Error&) {
    max_snapshot_step_ = UINT32_MAX;
    throw;
  }
  stop_process();
  max_snapshot_step_ = UINT32_MAX;
}

// Returns whether to restart the process. Each restart loses its cache, so their number is limited.
bool TestProcess::add_watched_addresses(const runtime_api::ScheduleResult& result) {
  constexpr int kMaxRestartCount = 8;
  if (result.missing_watched_addresses.empty()) return true;
  if (watch_restart_count_ == kMaxRestartCount) return false;
  ++watch_restart_count_;
  std::ranges::copy(result.missing_watched_addresses, std::back_inserter(watched_addresses_));
  return true;
}

std::vector<runtime_api::ScheduleResult> TestProcess::exchange_batch(
    const runtime_api::BatchRequest& request) {
  const ScheduleSettings& settings = image_.get_manifest().settings;
  require_session();
  if (!runtime_api::send_message(socket_.get(), request)) {
    fail_process("did not accept a request");
  }
  if (image_.has_commands()) serve_commands(request);
  runtime_api::BatchResponse response;
  receive_or_fail(response);
  if (!is_valid_response(request, response)) fail_process("sent an invalid response");
  counters_ = std::move(response.counters);

  if (!response.modules.empty()) modules_ = std::move(response.modules);
  current_cpu_seconds_ =
      std::max(current_cpu_seconds_,
               static_cast<double>(response.cpu_time_us) / 1e6 - session_start_cpu_seconds_);
  memoizer_timer_.add_batch(counters_, previous_cpu_seconds_ + current_cpu_seconds_);
  for (runtime_api::ScheduleResult& result : response.results) {
    if (result.output.size() > settings.max_output_bytes) {
      result.output.erase(0, result.output.size() - settings.max_output_bytes);
    }
  }
  // A schedule's process that was killed may have left a part of a message in the command socket.
  const auto has_failed = [](const runtime_api::ScheduleResult& result) {
    return result.summary.status == runtime_api::ScheduleStatus::kFailed;
  };
  if (image_.has_commands() && std::ranges::any_of(response.results, has_failed)) reap_process();
  return std::move(response.results);
}

runtime_api::ScheduleResult TestProcess::run_schedule(const Prefix& prefix,
                                                      runtime_api::TraceDetail trace_detail) {
  return std::move(run_batch({.prefixes = {prefix}, .trace_detail = trace_detail}).front());
}

ProcessExit TestProcess::reap_process() {
  process_->kill_process();
  const ProcessExit exit = process_->wait_for_exit();
  previous_cpu_seconds_ += std::max(std::exchange(current_cpu_seconds_, 0),
                                    exit.cpu_seconds - session_start_cpu_seconds_);
  has_session_ = false;
  const std::lock_guard lock(mutex_);
  process_.reset();
  return exit;
}

void TestProcess::stop_process() {
  if (process_ && !end_session()) reap_process();
}

void TestProcess::fail_process(std::string_view cause) {
  const ProcessExit exit = reap_process();
  throw Error(ErrorCode::kUnavailable,
              fmt::format("the test process {} (exit code {})", cause, exit.exit_code));
}

void TestProcess::cancel_execution() {
  if (recovery_runner_) recovery_runner_->cancel_execution();
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  if (process_ && (is_busy_ || mode_ == runtime_api::Mode::kDebug)) process_->kill_process();
}

}  // namespace heddle
