#include "base/json.h"
#include "execution/executor/symbolizer.h"
#include "execution/replay/trace_format.h"
#include "execution/replay/trace_summary.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

constexpr int kTraceFormatVersion = 1;

Json convert_step(size_t index, const TraceStep& step) {
  return {{"index", index},
          {"thread", step.thread},
          {"process", step.process_id},
          {"operation", step.operation},
          {"object", step.object},
          {"value", step.value},
          {"memory_order", step.memory_order},
          {"location", step.location},
          {"function", step.function},
          {"is_forced", step.is_forced},
          {"is_preemption", step.is_preemption},
          {"deviations", step.deviations}};
}

Json convert_site(const TraceSite& site) {
  Json stack = Json::array();
  for (const Frame& frame : site.stack) {
    stack.push_back({{"function", frame.function},
                     {"file", frame.file},
                     {"line", frame.line},
                     {"module", frame.module}});
  }
  return {{"thread", site.thread},
          {"process", site.process_id},
          {"description", site.description},
          {"object", site.object},
          {"location", format_location(site.stack)},
          {"stack", std::move(stack)}};
}

Json convert_finding(const TraceFinding& entry) {
  return {{"kind", get_outcome_name(entry.finding.kind)},
          {"location", entry.finding.location},
          {"message", entry.finding.message},
          {"sites", build_json_array(entry.sites, convert_site)}};
}

Json convert_divergence(const std::optional<Divergence>& divergence) {
  if (!divergence) return nullptr;
  return {{"step", convert_optional(divergence->step)},
          {"expected", divergence->expected},
          {"actual", divergence->actual}};
}

}  // namespace

std::string format_trace_json(const Trace& trace, bool fold_steps) {
  const std::vector<StepDisplay> display = choose_step_display(trace, fold_steps);
  Json steps = Json::array();
  for (size_t index = 0; index < trace.steps.size(); ++index) {
    if (display[index] != StepDisplay::kShown) continue;
    steps.push_back(convert_step(index, trace.steps[index]));
  }
  const Json document = {{"format_version", kTraceFormatVersion},
                         {"prefix", format_prefix(trace.record.prefix)},
                         {"outcome", get_trace_outcome_name(trace)},
                         {"preemption_count", trace.record.preemption_count},
                         {"deviation_count", count_deviations(trace.record.prefix)},
                         {"thread_count", count_trace_threads(trace)},
                         {"step_count", trace.count_steps()},
                         {"steps", std::move(steps)},
                         {"findings", build_json_array(trace.findings, convert_finding)},
                         {"divergence", convert_divergence(trace.record.divergence)},
                         {"output", trace.output}};
  return serialize_json(document, -1);
}

}  // namespace heddle
