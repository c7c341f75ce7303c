// `scripted_runtime FAULT` speaks the control protocol for a program of ten steps, and shows FAULT
// on the schedule 5:1. Replayed results have is_reused unset; memoized results have it set.
#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>

#include "runtime_api/messages.h"
#include "runtime_api/wire.h"

namespace {

using namespace heddle;
using namespace heddle::runtime_api;

constexpr uint32_t kStepCount = 10;

uint64_t session_count = 0;
uint64_t run_count = 0;  // Of the session.

ScheduleResult make_result(const Prefix& prefix, bool is_memoized, const std::string& fault) {
  ++run_count;
  ScheduleResult result{.summary = {.step_count = kStepCount, .is_reused = is_memoized}};
  if (!is_memoized) result.steps.resize(kStepCount);
  const auto change_step = [&](uint32_t index, uint64_t value) {
    result.summary.fingerprint = value;
    if (!is_memoized) result.steps[index].value = value;
  };

  if (fault == "nondeterministic_root") change_step(2, run_count * 2 + is_memoized);
  if (fault == "count_sessions") change_step(2, session_count);
  if (fault == "inexact_memoizer" && is_memoized) change_step(2, 1);
  if (fault == "different_memory" && is_memoized) result.initial_state_hash = 1;
  if (fault == "always_needs_replay" && is_memoized && run_count < 40) {
    result.summary.status = ScheduleStatus::kNeedsReplay;
  }
  if (fault == "creates_file" && open("output", O_CREAT | O_WRONLY, 0644) >= 0) change_step(0, 1);
  if (fault == "many_assertions" && !prefix.empty()) {
    result.findings = {{Outcome::kAssertion, "size == 2", "queue.c:12", {FindingSite{}}}};
    if (!is_memoized) result.output = "size is 1";
  }
  if (prefix != Prefix{{5, 1}}) return result;

  if (fault == "differs_from_parent") change_step(4, 1);
  if (fault == "differs_after_switch") change_step(5, 1);
  if (fault == "refused") result = {{.status = ScheduleStatus::kRefused}, "fork is not supported"};
  if (fault == "failed") result = {{.status = ScheduleStatus::kFailed}, "out of memory"};
  if (fault == "needs_replay" && is_memoized) result.summary.status = ScheduleStatus::kNeedsReplay;
  if (fault == "invalid_span") result.switch_points = {{.first_step = 2, .step_count = 1}};
  if (fault == "dies" || (fault == "memoizer_dies" && is_memoized)) std::abort();
  if (fault == "blocks") pause();
  if (fault == "assertion" || (fault == "memoized_assertion" && is_memoized)) {
    result.findings = {
        {Outcome::kAssertion, "size \xff== 2", "/build/queue.c:12", {FindingSite{}}}};
    if (!is_memoized) result.output = "size is 1";
  }
  return result;
}

void serve_session(const std::string& fault, bool is_memoized, BatchResponse& response) {
  run_count = 0;
  ++session_count;
  for (BatchRequest request;
       receive_message(kControlDescriptor, request) && !request.prefixes.empty();) {
    response.results.clear();
    for (const Prefix& prefix : request.prefixes) {
      response.results.push_back(make_result(prefix, is_memoized, fault));
      if (fault == "many_assertions" && request.trace_detail == TraceDetail::kStepsAndStacks) {
        response.results.back() = {{.status = ScheduleStatus::kFailed}, "killed"};
      }
      response.cpu_time_us += is_memoized ? 1 : 1'000'000;
    }
    send_message(kControlDescriptor, response);
  }
}

}  // namespace

int main() {
  Configuration configuration;
  Hello hello;
  if (const char* version = std::getenv("PROTOCOL_VERSION"))
    hello.protocol_version = std::atoi(version);
  send_message(kControlDescriptor, hello);
  receive_message(kControlDescriptor, configuration);

  BatchResponse response;
  for (Session session; receive_message(kControlDescriptor, session);) {
    DescriptorMessage descriptor;
    if (session.has_shared_cache) recvmsg(kControlDescriptor, &descriptor.header, 0);
    serve_session(session.arguments.front(), configuration.mode == Mode::kMemoize, response);
    send_message(kControlDescriptor, SessionEnd{response.cpu_time_us});
  }
}
