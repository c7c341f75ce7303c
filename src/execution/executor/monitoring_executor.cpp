#include "execution/executor/monitoring_executor.h"

#include <fmt/core.h>

#include "base/error.h"
#include "execution/executor/record_builder.h"

namespace heddle {
namespace {

constexpr size_t kMaxCausePartBytes = 800;

std::string describe_monitored_code(const Manifest& manifest) {
  std::string text;
  for (const MonitoredCode& code : manifest.monitored_code) {
    text += (text.empty() ? "" : "; ") + code.description;
  }
  return make_record_text(text, kMaxCausePartBytes);
}

bool is_explored(const Record& record) { return !record.divergence && !record.blocked_cause; }

// A hang can end the memoizing process.
bool is_filterable(const Record& record) {
  return is_explored(record) && record.get_outcome() != Outcome::kHang;
}

bool has_same_steps(const runtime_api::ScheduleResult& result, const Record& record) {
  return result.summary.status == runtime_api::ScheduleStatus::kExecuted &&
         result.summary.fingerprint == record.fingerprint;
}

}  // namespace

MonitoringExecutor::MonitoringExecutor(const ProgramImage& image,
                                       const std::filesystem::path& shared_cache_directory,
                                       std::unique_ptr<Executor> executor)
    : executor_(std::move(executor)),
      code_description_(describe_monitored_code(image.get_manifest())),
      shared_cache_(shared_cache_directory,
                    compute_program_identity(image.get_manifest()) + "-monitor"),
      memoizing_monitor_(image, runtime_api::Mode::kMonitorMemoize, shared_cache_.get_descriptor()),
      forking_monitor_(image, runtime_api::Mode::kMonitorReplay) {}

std::vector<Execution> MonitoringExecutor::execute_schedules(std::span<const Prefix> prefixes,
                                                             uint32_t time_budget_ms) {
  std::vector<Execution> executions = executor_->execute_schedules(
      prefixes.first(batch_limiter_.limit_batch_size(prefixes.size())), time_budget_ms);
  check_executions(executions, time_budget_ms);
  return executions;
}

Execution MonitoringExecutor::sample_schedule(uint64_t seed, uint32_t depth) {
  std::vector<Execution> executions{executor_->sample_schedule(seed, depth)};
  check_executions(executions, 0);
  return std::move(executions.front());
}

void MonitoringExecutor::check_executions(std::vector<Execution>& executions,
                                          uint32_t time_budget_ms) {
  const std::vector<bool> suspects = filter_executions(executions, time_budget_ms);
  const auto check_execution = [&](size_t index, const auto& is_within_budget) {
    if (index == suspects.size()) return false;
    if (!suspects[index]) return true;
    if (!is_within_budget()) return false;
    const Record& record = executions[index].record;
    if (const std::optional<std::string> violation = find_violation(record)) {
      const std::string cause = fmt::format(
          "code without instrumentation ({}): {}; rebuild that code with heddle-cc or heddle-c++ "
          "and keep its symbols, or name it in allow_uninstrumented to leave it unchecked",
          code_description_, *violation);
      executions[index] = {.record = {.prefix = record.prefix, .blocked_cause = cause},
                           .is_blocked_on_any_machine = true};
    }
    return true;
  };
  executions.resize(
      batch_limiter_.finish_results(executions.size(), time_budget_ms, check_execution));
}

std::vector<bool> MonitoringExecutor::filter_executions(std::span<const Execution> executions,
                                                        uint32_t time_budget_ms) {
  runtime_api::BatchRequest request{.time_budget_ms = time_budget_ms, .may_reuse_recovery = true};
  for (const Execution& execution : executions) {
    if (is_filterable(execution.record)) request.prefixes.push_back(execution.record.prefix);
  }
  std::vector<runtime_api::ScheduleResult> results;
  try {
    if (!request.prefixes.empty()) results = memoizing_monitor_.run_batch(request);
  } catch (const Error&) {
    results.assign(request.prefixes.size(),
                   {{.status = runtime_api::ScheduleStatus::kNeedsReplay}});
  }
  std::vector<bool> suspects;
  auto result = results.begin();
  for (const Execution& execution : executions) {
    const Record& record = execution.record;
    if (is_filterable(record) && result == results.end()) break;
    suspects.push_back(is_filterable(record) ? !has_same_steps(*result++, record)
                                             : is_explored(record));
  }
  return suspects;
}

std::optional<std::string> MonitoringExecutor::find_violation(const Record& record) {
  const runtime_api::ScheduleResult result =
      forking_monitor_.run_schedule(record.prefix, runtime_api::TraceDetail::kNone);
  if (has_same_steps(result, record)) return std::nullopt;
  const std::string detail = make_record_text(result.detail, kMaxCausePartBytes);
  switch (result.summary.status) {
    case runtime_api::ScheduleStatus::kRefused:
      return detail;
    case runtime_api::ScheduleStatus::kNeedsReplay:
      return fmt::format("it cannot be checked in a schedule that executes {}", detail);
    case runtime_api::ScheduleStatus::kExecuted:
    case runtime_api::ScheduleStatus::kDiverged:
      return "the schedule has other steps when its writes are visible, as in a loop that changes "
             "memory only through it";
    default:
      throw Error(ErrorCode::kUnavailable, fmt::format("schedule {} could not be monitored: {}",
                                                       format_prefix(record.prefix), detail));
  }
}

double MonitoringExecutor::get_cpu_seconds() const {
  return executor_->get_cpu_seconds() + memoizing_monitor_.get_cpu_seconds() +
         forking_monitor_.get_cpu_seconds();
}

void MonitoringExecutor::cancel_execution() {
  executor_->cancel_execution();
  memoizing_monitor_.cancel_execution();
  forking_monitor_.cancel_execution();
}

}  // namespace heddle
