#include "execution/executor/cases/case_runner.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/subprocess.h"
#include "execution/executor/cases/case_listing.h"

namespace heddle {
namespace {

constexpr uint32_t kMaxCapturedOutputBytes = 8 << 20;

Program capture_output(Program program) {
  program.manifest.settings.max_output_bytes = kMaxCapturedOutputBytes;
  program.manifest.settings.race_check = false;
  return program;
}

}  // namespace

CaseRunner::Session::Session(ImageCache& image_cache, Program program)
    : entry(image_cache.get_image(capture_output(std::move(program)))) {
  // A long case must not delay the submission.
  entry.image.set_length(ProgramImage::Length::kShort);
}

runtime_api::ScheduleResult CaseRunner::run_root_schedule(Program program) {
  return Session(image_cache_, std::move(program))
      .process.run_schedule({}, runtime_api::TraceDetail::kNone);
}

runtime_api::ScheduleResult CaseRunner::run_substituted_root(
    Program program, runtime_api::Substitution substitution) {
  std::string key = encode_manifest(program.manifest);
  // The session of this call, and then an evicted one. Those end after the mutex is unlocked.
  std::list<Session> sessions;
  {
    const std::lock_guard lock(mutex_);
    const auto idle = std::ranges::find(idle_sessions_, key, &Session::key);
    if (idle != idle_sessions_.end()) sessions.splice(sessions.end(), idle_sessions_, idle);
  }
  if (sessions.empty())
    sessions.emplace_back(image_cache_, std::move(program)).key = std::move(key);
  std::vector<runtime_api::ScheduleResult> results = sessions.front().process.run_batch(
      {.prefixes = {Prefix{}}, .substitution = std::move(substitution)});

  const std::lock_guard lock(mutex_);
  idle_sessions_.splice(idle_sessions_.end(), sessions);
  if (idle_sessions_.size() > size_t{2} * get_available_core_count())
    sessions.splice(sessions.end(), idle_sessions_, idle_sessions_.begin());
  return std::move(results.front());
}

std::string CaseRunner::read_listing(const Program& program,
                                     const std::vector<std::string>& arguments,
                                     bool checks_exit_code) {
  Program listing_program = add_arguments(program, arguments);
  listing_program.manifest.settings.expects_failure = false;
  runtime_api::ScheduleResult result = run_root_schedule(std::move(listing_program));
  std::string failure = result.detail;
  if (!result.findings.empty() &&
      (checks_exit_code || result.findings.front().kind != Outcome::kExitCode)) {
    failure = result.findings.front().message;
  }
  if (result.output.size() == kMaxCapturedOutputBytes) failure = "the list exceeds 8 MiB";
  if (!failure.empty()) reject_binary(program, fmt::format("{} failed: {}", arguments[0], failure));
  return std::move(result.output);
}

}  // namespace heddle
