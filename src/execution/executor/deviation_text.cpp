#include "execution/executor/deviation_text.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/text.h"

namespace heddle {
namespace {

using runtime_api::OperationKind;

// Returns a phrase such as "the release store of thread 1 at log.h:88 (step 5)".
std::string describe_step(const runtime_api::ScheduleResult& result, uint32_t index,
                          Symbolizer& symbolizer) {
  if (index >= std::min(result.steps.size(), result.step_stacks.size())) return "the initial value";
  const runtime_api::Step& step = result.steps[index];
  const std::string order = get_memory_order_name(step);
  const std::string location = format_location(symbolizer.resolve_stack(result.step_stacks[index]));
  return fmt::format("the {}{} of thread {}{} (step {})", order.empty() ? "" : order + " ",
                     get_operation_name(step.operation), step.thread,
                     location.empty() ? "" : " at " + escape_terminal_text(location), index);
}

// Returns a phrase such as "thread 1 at log.h:88, step 5".
std::string locate_step(const runtime_api::ScheduleResult& result, uint32_t index,
                        Symbolizer& symbolizer) {
  if (index >= std::min(result.steps.size(), result.step_stacks.size())) {
    return fmt::format("step {}", index);
  }
  const std::string location = format_location(symbolizer.resolve_stack(result.step_stacks[index]));
  return fmt::format("thread {}{}, step {}", result.steps[index].thread,
                     location.empty() ? "" : " at " + escape_terminal_text(location), index);
}

const char* describe_spurious_event(OperationKind operation) {
  switch (operation) {
    case OperationKind::kAtomicCompareExchange:
      return "is weak, and fails although the values are equal";
    case OperationKind::kFileOperation:
      return "sends a signal that arrives just before its receiver starts to wait";
    default:
      return "returns although no thread has woken it";
  }
}

// The runtime has a note on the call, and one on each change that a power loss has undone.
std::string describe_fault(const runtime_api::ScheduleResult& result,
                           const runtime_api::Deviation& deviation, Symbolizer& symbolizer) {
  std::string text;
  for (const runtime_api::FaultNote& note : result.fault_notes) {
    if (note.fault != PrefixEntry{deviation.step_index, deviation.choice}) continue;
    if (!text.empty()) text += "; ";
    if (note.change_step == runtime_api::FaultNote::kNoStep) {
      text += escape_terminal_text(note.text);
    } else {
      text += fmt::format("it loses {} ({})", escape_terminal_text(note.text),
                          locate_step(result, note.change_step, symbolizer));
    }
  }
  // The earlier entries of a choice among very many states have no note.
  return text.empty() ? "the next entry selects the state" : text;
}

std::string describe_effect(const runtime_api::ScheduleResult& result,
                            const runtime_api::Deviation& deviation, Symbolizer& symbolizer) {
  const std::string older_store = describe_step(result, deviation.older_store_step, symbolizer);
  const std::string newer_store = describe_step(result, deviation.newer_store_step, symbolizer);
  switch (deviation.choice.get_kind()) {
    case ChoiceKind::kStaleRead:
      return fmt::format("reads {} instead of {}", older_store, newer_store);
    case ChoiceKind::kDelayedStore:
      return fmt::format("takes effect after {} and before {}", older_store, newer_store);
    case ChoiceKind::kSpuriousEvent:
      return describe_spurious_event(deviation.step_index < result.steps.size()
                                         ? result.steps[deviation.step_index].operation
                                         : OperationKind::kConditionWait);
    case ChoiceKind::kShortTransfer:
      if (deviation.step_index < result.steps.size() &&
          result.steps[deviation.step_index].operation == OperationKind::kProcessExit) {
        return fmt::format("ends a pending write of the killed process at its page boundary {}",
                           deviation.choice.get_index() + 1);
      }
      return deviation.newer_store_step == runtime_api::Deviation::kNoStep
                 ? "moves only 1,448 bytes of the stream"
                 : fmt::format("is a torn read, which sees only the first pages written by {}",
                               newer_store);
    case ChoiceKind::kLateReading:
      return "is followed by a delay of max_stall, at most 1 s, before a clock reading, or by one "
             "until a timerfd expires";
    case ChoiceKind::kEqualReading:
      return "is followed by a clock reading only 1 ns after the previous one";
    case ChoiceKind::kStall:
      return "reaches its deadline while another thread could still run, or ahead of an earlier "
             "deadline";
    case ChoiceKind::kIneffectiveYields:
      if (const uint32_t index = deviation.choice.get_index(); index != 0) {
        return fmt::format("precedes a long loop of thread {} that no time slice interrupts",
                           index - 1);
      }
      return "lets no other thread run, and neither does the rest of its loop";
    default:
      return "is followed by an allocation or a thread creation that gets another address, or by a "
             "sched_getcpu that returns the CPU of another thread";
  }
}

}  // namespace

std::string get_memory_order_name(const runtime_api::Step& step) {
  static constexpr std::array kNames = {"relaxed", "consume", "acquire", "release",
                                        "acq_rel", "seq_cst", "plain",   "plain"};
  static_assert(kNames.size() == runtime_api::kPlainRangeOrder + 1);
  const bool has_order = is_atomic_operation(step.operation) && step.memory_order < kNames.size();
  return has_order ? kNames[step.memory_order] : "";
}

std::string describe_deviation(const runtime_api::ScheduleResult& result,
                               const runtime_api::Deviation& deviation, Symbolizer& symbolizer) {
  if (const ChoiceKind kind = deviation.choice.get_kind(); is_fault_kind(kind)) {
    return fmt::format("{} ({}): {}", get_choice_kind_name(kind).description,
                       locate_step(result, deviation.step_index, symbolizer),
                       describe_fault(result, deviation, symbolizer));
  }
  return fmt::format("{}: {} {}", get_choice_kind_name(deviation.choice.get_kind()).description,
                     describe_step(result, deviation.step_index, symbolizer),
                     describe_effect(result, deviation, symbolizer));
}

std::string describe_time_jumps(const std::vector<runtime_api::TimeJump>& jumps,
                                Symbolizer& symbolizer) {
  using enum runtime_api::TimeJump::Cause;
  const runtime_api::TimeJump& jump = *std::ranges::max_element(
      jumps, {}, [](const auto& other) { return other.cause == kWork ? 0 : other.duration_ns; });
  if (jump.cause == kWork) {
    return "more than max_stall of virtual time while threads worked (if the check only needs that "
           "work to finish, raise max_steps)";
  }
  const std::string location = format_location(symbolizer.resolve_stack(jump.stack));
  const char* call = jump.cause == kStall ? "wait" : "loop";
  return fmt::format(
      "a {} of {:.1f} s in the {} of thread {}{}", jump.cause == kDelay ? "delay" : "stall",
      static_cast<double>(jump.duration_ns) / 1e9, jump.cause == kDelay ? "clock reading" : call,
      jump.thread, location.empty() ? "" : " at " + location);
}

}  // namespace heddle
