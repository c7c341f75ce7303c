#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>
#include <utility>

#include "base/text.h"
#include "execution/replay/trace_format.h"
#include "execution/replay/trace_summary.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

std::string format_step_action(const TraceStep& step) {
  std::string text = step.operation;
  if (!step.object.empty()) text += " " + step.object;
  if (!step.value.empty()) text += ": " + step.value;
  if (!step.memory_order.empty()) text += " (" + step.memory_order + ")";
  return escape_terminal_text(text);
}

// The threads that have taken a step, by the ID of their process.
using ProcessThreads = std::map<int, std::set<ThreadId>>;

ProcessThreads list_process_threads(const std::vector<TraceStep>& steps) {
  ProcessThreads processes;
  for (const TraceStep& step : steps) processes[step.process_id].insert(step.thread);
  return processes;
}

// A row has one action, which may extend over the columns to its right. That lets the columns
// narrow as the thread count grows.
class StepTable {
 public:
  explicit StepTable(const Trace& trace)
      : steps_(trace.steps),
        thread_count_(count_trace_threads(trace)),
        index_width_(std::max<size_t>(4, std::to_string(steps_.size()).size())),
        thread_width_(std::clamp<size_t>(72 / thread_count_, 4, 24)) {
    for (const TraceStep& step : steps_) {
      source_width_ = std::clamp(step.location.size(), source_width_, kMaxSourceWidth);
    }
  }

  std::string format_rows(const std::vector<StepDisplay>& display) const {
    std::string text = format_processes() + format_header();
    for (size_t begin = 0, end = 0; begin < steps_.size(); begin = end) {
      end = begin + 1;
      if (display[begin] == StepDisplay::kShown) {
        text += format_step(begin);
        continue;
      }
      while (end < steps_.size() && display[end] == display[begin]) ++end;
      const char* kind = display[begin] == StepDisplay::kRepeated ? " of the same loop" : "";
      text += format_row("", "", fmt::format("... {} more steps{}", end - begin, kind));
    }
    return text;
  }

 private:
  static constexpr size_t kMaxSourceWidth = 40;
  static constexpr size_t kMinNamedWidth = 10;  // Of a column whose header is not abbreviated.

  std::string format_row(const std::string& index, const std::string& source,
                         const std::string& threads) const {
    return fmt::format("{:>{}}  {:<{}}  {}\n", index, index_width_, source, source_width_, threads);
  }

  // A row above the threads' names or, if the columns are too narrow, a row for each process.
  std::string format_processes() const {
    const ProcessThreads processes = list_process_threads(steps_);
    if (processes.size() <= 1) return "";
    std::string text;
    std::vector<std::string> labels(thread_count_);
    for (const auto& [process_id, threads] : processes) {
      std::string numbers;
      for (const ThreadId thread : threads) {
        numbers += fmt::format(" T{}", thread);
        labels[thread] = fmt::format("pid {}", process_id);
      }
      text += format_row("", "", fmt::format("pid {}:{}", process_id, numbers));
    }
    if (thread_width_ < kMinNamedWidth) return text;
    std::string row;
    for (const std::string& label : labels) row += fmt::format("{:<{}}", label, thread_width_);
    return format_row("", "", row.erase(row.find_last_not_of(' ') + 1));
  }

  std::string format_header() const {
    std::string names;
    for (ThreadId thread = 0; thread < thread_count_; ++thread) {
      names.resize(thread * thread_width_, ' ');
      names += fmt::format("{}{}", thread_width_ >= kMinNamedWidth ? "thread " : "T", thread);
    }
    return format_row("step", "source", names);
  }

  std::string format_step(size_t index) const {
    const TraceStep& step = steps_[index];
    std::string text;
    if (step.is_forced) {
      const ThreadId previous = index > 0 ? steps_[index - 1].thread : 0;
      text = format_row(
          "", "",
          step.is_preemption
              ? fmt::format("=== preemption: thread {} -> thread {} ===", previous, step.thread)
              : fmt::format("--- free switch to thread {} ---", step.thread));
    }
    for (const std::string& deviation : step.deviations) {
      text +=
          format_row("", "", fmt::format("=== {} ===", deviation.substr(0, deviation.find(": "))));
    }
    std::string columns;
    for (ThreadId thread = 0; thread < step.thread; ++thread) {
      columns += fmt::format("{:<{}}", "|", thread_width_);
    }
    return text + format_row(std::to_string(index), escape_terminal_text(step.location),
                             columns + format_step_action(step));
  }

  const std::vector<TraceStep>& steps_;
  ThreadId thread_count_;
  size_t index_width_;
  size_t thread_width_;
  size_t source_width_ = 6;
};

// The system frames outside the program's outermost one only start the thread.
std::string format_site_stack(std::vector<Frame> stack) {
  if (!std::ranges::all_of(stack, &Frame::is_system)) {
    while (stack.back().is_system) stack.pop_back();
  }
  std::string text;
  for (size_t index = 0; index < stack.size(); ++index) {
    const Frame& frame = stack[index];
    const std::string position =
        frame.line > 0 ? fmt::format("at {}:{}", frame.file, frame.line) : "in " + frame.module;
    text +=
        fmt::format("    #{} {}\n", index, escape_terminal_text(frame.function + " " + position));
  }
  return text;
}

std::string format_trace_finding(const TraceFinding& entry, bool names_processes) {
  const Finding& finding = entry.finding;
  std::string text =
      fmt::format("\n{}{}: {}\n", get_outcome_name(finding.kind),
                  finding.location.empty() ? "" : " at " + escape_terminal_text(finding.location),
                  escape_terminal_lines(entry.summary));
  for (const TraceSite& site : entry.sites) {
    const std::string object = site.object.empty() ? "" : " (" + site.object + ")";
    text +=
        fmt::format("  thread {}{}:{}{}\n{}", site.thread,
                    names_processes ? fmt::format(" of process {}", site.process_id) : "",
                    site.description.empty() ? "" : " ",
                    escape_terminal_text(site.description + object), format_site_stack(site.stack));
  }
  return text;
}

}  // namespace

std::string format_trace_text(const Trace& trace, bool fold_steps) {
  std::string text = StepTable(trace).format_rows(choose_step_display(trace, fold_steps));
  if (trace.untraced_step_count != 0) {
    text += fmt::format("... {} later steps, which are not traced\n", trace.untraced_step_count);
  }
  for (const char* heading = "\ndeviations:\n"; const TraceStep& step : trace.steps) {
    for (const std::string& deviation : step.deviations) {
      text += fmt::format("{}  {}\n", std::exchange(heading, ""), deviation);
    }
  }
  if (!trace.output.empty()) text += "\nprogram output:\n";
  std::istringstream lines(escape_terminal_lines(trace.output));
  for (std::string line; std::getline(lines, line);) text += fmt::format("  | {}\n", line);

  const bool names_processes = list_process_threads(trace.steps).size() > 1;
  for (const TraceFinding& finding : trace.findings)
    text += format_trace_finding(finding, names_processes);
  if (const auto& divergence = trace.record.divergence) {
    text += fmt::format("\ndivergence{}\n  expected: {}\n  actual:   {}\n",
                        divergence->step ? fmt::format(" at step {}", *divergence->step) : "",
                        escape_terminal_text(divergence->expected),
                        escape_terminal_text(divergence->actual));
  }
  return text + fmt::format("\nschedule {}: {} (steps: {}, preemptions: {})\n",
                            format_prefix(trace.record.prefix), get_trace_outcome_name(trace),
                            trace.count_steps(),
                            std::ranges::count_if(trace.steps, &TraceStep::is_preemption) +
                                count_deviations(trace.record.prefix));
}

}  // namespace heddle
