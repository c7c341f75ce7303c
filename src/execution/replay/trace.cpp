#include "execution/replay/trace.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "execution/executor/deviation_text.h"
#include "execution/executor/factory.h"
#include "execution/executor/record_builder.h"
#include "execution/executor/step_history.h"
#include "execution/executor/test_process.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

using runtime_api::OperationKind;

int to_process_id(ThreadId first_thread) {
  return runtime_api::kVirtualProcessId + static_cast<int>(first_thread);
}

// Only main can have a finding before its first step.
int find_process_id(const runtime_api::ScheduleResult& result, ThreadId thread) {
  size_t count = result.steps.size();
  while (count != 0 && result.steps[count - 1].thread != thread) --count;
  return to_process_id(count != 0 ? result.step_processes[count - 1] : 0);
}

std::string describe_address(uint64_t address, Symbolizer& symbolizer) {
  if (address == 0) return "";
  const std::string name = symbolizer.find_symbol_name(address);
  return name.empty() ? fmt::format("{:#x}", address) : name;
}

std::string describe_number(uint64_t value, Symbolizer& symbolizer) {
  // A step has no type, so a value just below 2^32 is taken for a negative int.
  const bool is_negative_int = value >> 16 == 0xffff;
  const int64_t signed_value =
      is_negative_int ? static_cast<int32_t>(value) : static_cast<int64_t>(value);
  if (signed_value >= INT32_MIN && signed_value <= UINT32_MAX) return std::to_string(signed_value);
  const std::string name = symbolizer.find_symbol_name(value);
  return name.empty() ? fmt::format("{:#x}", value) : "&" + name;
}

std::string describe_step_object(const runtime_api::Step& step, Symbolizer& symbolizer) {
  if (step.operation == OperationKind::kFork)
    return fmt::format("process {} (thread {})", runtime_api::kVirtualProcessId + step.object,
                       step.object);
  const bool names_thread = step.operation == OperationKind::kThreadCreate ||
                            step.operation == OperationKind::kThreadJoin ||
                            step.operation == OperationKind::kThreadCancel ||
                            step.operation == OperationKind::kWakeupChoice;
  return names_thread ? fmt::format("thread {}", step.object)
                      : describe_address(step.object, symbolizer);
}

// `high_words` is null unless the step is an atomic operation on 16 bytes.
std::string describe_step_value(const runtime_api::Step& step,
                                const runtime_api::HighWords* high_words, Symbolizer& symbolizer) {
  if (step.operation == OperationKind::kThreadCreate || step.operation == OperationKind::kFork ||
      step.operation == OperationKind::kThreadStart)
    return "";
  if (step.memory_order == runtime_api::kPlainRangeOrder ||
      (step.memory_order == runtime_api::kPlainOrder &&
       step.operation == OperationKind::kAtomicStore)) {
    return "";
  }
  std::string value = describe_number(step.value, symbolizer);
  if (!is_atomic_operation(step.operation)) return step.value == 0 ? "" : value;
  std::string stored_value = describe_number(step.stored_value, symbolizer);
  bool is_changed = step.value != step.stored_value;
  if (high_words != nullptr) {
    const auto append_high_word = [&](std::string& text, uint64_t word) {
      text = fmt::format("{{{}, {}}}", text, describe_number(word, symbolizer));
    };
    append_high_word(value, high_words->value);
    append_high_word(stored_value, high_words->stored_value);
    is_changed |= high_words->value != high_words->stored_value;
  }
  if (step.operation == OperationKind::kAtomicLoad) return value;
  if (step.operation == OperationKind::kAtomicStore) return stored_value;
  return value + (is_changed ? " -> " + stored_value : ", unchanged");
}

const runtime_api::HighWords* find_high_words(const runtime_api::ScheduleResult& result,
                                              size_t index) {
  const auto words =
      std::ranges::lower_bound(result.high_words, index, {}, &runtime_api::HighWords::step_index);
  return words != result.high_words.end() && words->step_index == index ? &*words : nullptr;
}

TraceStep resolve_step(const runtime_api::ScheduleResult& result, size_t index,
                       Symbolizer& symbolizer) {
  const runtime_api::Step& step = result.steps[index];
  const std::vector<Frame> frames = symbolizer.resolve_stack(result.step_stacks[index]);
  const std::string location = format_location(frames);
  const runtime_api::StepCall& call = result.step_calls[index];
  return {.thread = step.thread,
          .operation = call.name.empty() ? get_operation_name(step.operation) : call.name,
          .object = call.name.empty() ? describe_step_object(step, symbolizer) : call.subject,
          .value = describe_step_value(step, find_high_words(result, index), symbolizer),
          .memory_order = get_memory_order_name(step),
          .location = location,
          .function = location.empty() ? "" : find_user_frame(frames)->function,
          .is_forced = step.is_forced,
          .is_preemption = step.is_preemption,
          .process_id = to_process_id(result.step_processes[index])};
}

// Adds the sites of the first raw finding behind `finding`.
TraceFinding expand_finding(const Finding& finding, const runtime_api::ScheduleResult& result,
                            RecordBuilder& builder, Symbolizer& symbolizer) {
  TraceFinding expanded{finding};
  for (const runtime_api::RawFinding& raw : result.findings) {
    const auto& [resolved, suppression] = builder.resolve_finding(raw);
    // The signature of `finding` stands for all races of its location.
    if (resolved.kind != finding.kind || resolved.location != finding.location ||
        resolved.message != finding.message || !suppression.empty()) {
      continue;
    }
    for (const runtime_api::FindingSite& site : raw.sites) {
      std::vector<Frame> stack = symbolizer.resolve_stack(site.stack);
      std::erase_if(stack, [](const Frame& frame) { return frame.module == kRuntimeLibraryName; });
      expanded.sites.push_back({site.thread, site.description,
                                describe_address(site.object, symbolizer), std::move(stack),
                                find_process_id(result, site.thread)});
    }
    expanded.summary = raw.message;
    break;
  }
  return expanded;
}

Record execute_prefix(const Program& program, const Prefix& prefix) {
  const std::unique_ptr<Executor> executor =
      create_executor(program, ExecutorKind::kReplay, std::filesystem::temp_directory_path());
  Record record = std::move(executor->execute_schedules({&prefix, 1}, 0).front().record);
  if (!record.blocked_cause) return record;
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("{} cannot be replayed: {}", program.manifest.executable.name,
                          *record.blocked_cause));
}

// A reported bug that its own prefix does not reproduce is a divergence, not a pass.
std::optional<Divergence> compare_with_report(const Record& record,
                                              std::span<const BugGroup> reported_bugs) {
  for (const BugGroup& bug : reported_bugs) {
    if (record.divergence || bug.prefix != record.prefix) continue;
    if (bug.fingerprint != record.fingerprint) {
      return Divergence{std::nullopt,
                        fmt::format("the stored fingerprint {:016x}", bug.fingerprint),
                        fmt::format("fingerprint {:016x}", record.fingerprint)};
    }
    if (std::ranges::count(record.findings, bug.kind, &Finding::kind) > 0) continue;
    return Divergence{std::nullopt,
                      fmt::format("{}{}{}", get_outcome_name(bug.kind),
                                  bug.location.empty() ? "" : " at ", bug.location),
                      std::string(get_outcome_name(record.get_outcome()))};
  }
  return std::nullopt;
}

}  // namespace

Trace capture_trace(const Program& program, const Prefix& prefix,
                    std::span<const BugGroup> reported_bugs) {
  const Record expected = execute_prefix(program, prefix);
  const ProgramImage image(program, std::filesystem::temp_directory_path());
  TestProcess process(image, runtime_api::Mode::kReplay);
  Symbolizer symbolizer(image, process.get_modules());
  RecordBuilder builder(symbolizer, program.manifest, process);

  runtime_api::ScheduleResult first =
      process.run_schedule(prefix, runtime_api::TraceDetail::kSteps);
  builder.build_record(prefix, first);  // Throws if the process has failed.
  StepHistory history;
  history.add_steps(prefix, std::move(first.steps));

  runtime_api::ScheduleResult result =
      process.run_schedule(prefix, runtime_api::TraceDetail::kStepsAndStacks);
  Trace trace{.record = builder.build_record(prefix, result), .output = result.output};
  if (result.steps.size() >= runtime_api::kMaxTracedStepCount) {
    trace.untraced_step_count =
        std::max<size_t>(result.summary.step_count, result.steps.size()) - result.steps.size();
  }
  result.step_stacks.resize(result.steps.size());
  result.step_calls.resize(result.steps.size());
  result.step_processes.resize(result.steps.size());
  for (size_t index = 0; index < result.steps.size(); ++index) {
    trace.steps.push_back(resolve_step(result, index, symbolizer));
  }
  for (const runtime_api::Deviation& deviation : result.deviations) {
    if (deviation.step_index >= trace.steps.size()) continue;
    trace.steps[deviation.step_index].deviations.push_back(
        describe_deviation(result, deviation, symbolizer));
  }

  if (const auto mismatch = history.find_mismatch(prefix, result.steps)) {
    const std::string location =
        mismatch->index < trace.steps.size() ? trace.steps[mismatch->index].location : "";
    trace.record =
        make_diverged_record(prefix, describe_mismatch(*mismatch, result.steps, location));
  } else if (expected.divergence) {
    trace.record = expected;
  } else if (trace.record != expected) {
    trace.record = make_diverged_record(prefix, describe_mismatch(expected, trace.record));
  } else if (const auto divergence = compare_with_report(expected, reported_bugs)) {
    trace.record = make_diverged_record(prefix, *divergence);
  }
  for (const Finding& finding : trace.record.findings) {
    trace.findings.push_back(expand_finding(finding, result, builder, symbolizer));
  }
  return trace;
}

}  // namespace heddle
