#include "execution/commands/command_execution.h"

#include <fmt/core.h>

#include <csignal>

#include "base/error.h"
#include "execution/sandbox/sandboxed_process.h"
#include "runtime_api/wire.h"

namespace heddle {
namespace {

constexpr auto kSocketCheckInterval = std::chrono::milliseconds(50);
constexpr size_t kMaxQuotedCommandSize = 200;

CommandLaunch parse_start_message(std::string_view message) {
  CommandLaunch launch;
  runtime_api::Decoder decoder;
  decoder.bytes = message;
  decoder(launch.start);
  launch.descriptors.resize(
      std::min(launch.start.descriptor_count, runtime_api::kMaxCommandFileCount));
  for (int& descriptor : launch.descriptors) decoder(descriptor);
  std::vector<std::string> texts;
  for (size_t end = 0; (end = decoder.bytes.find('\0')) != std::string_view::npos;) {
    texts.emplace_back(decoder.bytes.substr(0, end));
    decoder.bytes.remove_prefix(end + 1);
  }
  if (!decoder.is_valid || launch.start.argument_count == 0 ||
      texts.size() <= launch.start.argument_count) {
    throw Error(ErrorCode::kUnavailable, "the test process sent an invalid start of a command");
  }
  const auto environment = texts.begin() + 1 + launch.start.argument_count;
  launch.path = texts.front();
  launch.arguments.assign(texts.begin() + 1, environment);
  // That variable names the program's child executables.
  std::remove_copy_if(environment, texts.end(), std::back_inserter(launch.environment),
                      [](const std::string& entry) { return entry.starts_with("LD_PRELOAD="); });
  return launch;
}

}  // namespace

CommandExecution::CommandExecution(const CommandImage& image)
    : image_(image), thread_([this] {
        sigset_t all_signals;
        sigfillset(&all_signals);
        pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
        try {
          run_command();
        } catch (...) {
          const std::lock_guard lock(mutex_);
          error_ = std::current_exception();
          condition_.notify_all();
        }
      }) {}

CommandExecution::~CommandExecution() {
  interruption_.interrupt_tracer();
  {
    const std::lock_guard lock(mutex_);
    is_abandoned_ = true;
  }
  condition_.notify_all();
  thread_.join();
}

CommandExecution::Reply CommandExecution::exchange_message(std::string message, int socket) {
  std::unique_lock lock(mutex_);
  message_ = std::move(message);
  condition_.notify_all();
  while (!condition_.wait_for(lock, kSocketCheckInterval, [&] { return reply_ || error_; })) {
    pollfd source{socket, 0};
    if (poll(&source, 1, 0) > 0) {
      throw Error(ErrorCode::kUnavailable, "the test process ended during a command");
    }
  }
  if (!reply_) std::rethrow_exception(error_);
  return *std::exchange(reply_, std::nullopt);
}

void CommandExecution::run_command() {
  const CommandLaunch launch = parse_start_message(take_message());
  ModelClient model([this](const runtime_api::CommandReply& reply) {
    post_reply({reply});
    return take_message();
  });
  try {
    ProcessTree tree(image_, model, interruption_);
    const int status = tree.run_command(launch);
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    post_reply({.reply = ModelRequest(ModelRequest::Kind::kEnd).add_number(status).get_reply(),
                .is_last = true,
                .cpu_seconds = tree.get_cpu_seconds() + sum_cpu_seconds(usage)});
  } catch (const CommandRefusal& refusal) {
    const std::string cause = fmt::format("{:.250}, in the command `{}`", refusal.cause,
                                          launch.arguments.back().substr(0, kMaxQuotedCommandSize));
    post_reply({ModelRequest(ModelRequest::Kind::kRefuse)
                    .add_number(refusal.limit)
                    .add_input(cause)
                    .get_reply(),
                true, refusal.depends_on_machine});
  } catch (const std::filesystem::filesystem_error& error) {
    throw Error(ErrorCode::kUnavailable, error.what());
  } catch (const CallError&) {
    throw Error(ErrorCode::kInvalidInput, "the shell of the program is no executable");
  }
}

void CommandExecution::post_reply(Reply reply) {
  const std::lock_guard lock(mutex_);
  reply_ = std::move(reply);
  condition_.notify_all();
}

std::string CommandExecution::take_message() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return message_ || is_abandoned_; });
  if (is_abandoned_) throw TracerInterruption::Interrupted();
  return *std::exchange(message_, std::nullopt);
}

}  // namespace heddle
