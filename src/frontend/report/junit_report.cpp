#include "frontend/report/junit_report.h"

#include <fmt/core.h>

#include <pugixml.hpp>
#include <sstream>

#include "base/text.h"
#include "frontend/report/caveats.h"
#include "frontend/report/description.h"
#include "frontend/report/text_report.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

// XML 1.0 cannot represent what escape_terminal_lines replaces.
void append_text_attribute(pugi::xml_node element, const char* name, std::string_view value) {
  element.append_attribute(name) = escape_terminal_lines(value).c_str();
}

void append_time_attribute(pugi::xml_node element, double seconds) {
  append_text_attribute(element, "time", fmt::format("{:.3f}", seconds));
}

void append_property(pugi::xml_node element, std::string_view name, std::string_view value) {
  pugi::xml_node properties = element.child("properties");
  if (properties.empty()) properties = element.append_child("properties");
  pugi::xml_node property = properties.append_child("property");
  append_text_attribute(property, "name", name);
  append_text_attribute(property, "value", value);
}

void append_test_case(pugi::xml_node suite, const RunReport& report, size_t index,
                      const ReportOptions& options) {
  const ProgramResult& result = report.result.programs[index];
  pugi::xml_node test_case = suite.append_child("testcase");
  append_text_attribute(test_case, "classname", "heddle");
  append_text_attribute(test_case, "name", report.run.programs[index].name);
  append_time_attribute(test_case, static_cast<double>(result.statistics.cpu_time_us) / 1e6);
  if (result.completed_switches) {
    append_property(test_case, "completed_switches", std::to_string(*result.completed_switches));
  }
  for (const std::string& caveat : list_program_caveats(report, index)) {
    append_property(test_case, "caveat", caveat);
  }

  const std::string text = escape_terminal_lines(format_program_text(report, index, options));
  if (result.count_bugs() > 0) {
    const BugGroup& bug = (result.bugs.empty() ? result.sampled_bugs : result.bugs).front();
    pugi::xml_node failure = test_case.append_child("failure");
    append_text_attribute(failure, "type", get_outcome_name(bug.kind));
    append_text_attribute(failure, "message", describe_bug(bug) + ": " + bug.message);
    failure.text() = text.c_str();
  } else if (!result.is_complete) {
    const bool has_only_passed_samples = report.run.options.sample && result.sample_count > 0 &&
                                         result.blocked_groups.empty() &&
                                         result.divergence_count == 0;
    const bool is_error = report.run.is_sealed() && !has_only_passed_samples;
    pugi::xml_node verdict = test_case.append_child(is_error ? "error" : "skipped");
    if (is_error) append_text_attribute(verdict, "type", "incomplete");
    append_text_attribute(verdict, "message", summarize_program(report, index));
  } else if (report.run.programs[index].is_skipped) {
    append_text_attribute(test_case.append_child("skipped"), "message", "the case skips itself");
  }
  test_case.append_child("system-out").text() = text.c_str();
}

}  // namespace

std::string format_junit_report(const RunReport& report, const ReportOptions& options) {
  const RunInfo& run = report.run;
  pugi::xml_document document;
  pugi::xml_node suites = document.append_child("testsuites");
  pugi::xml_node suite = suites.append_child("testsuite");
  append_text_attribute(suite, "name", run.options.label.empty() ? "heddle" : run.options.label);
  append_property(suite, "run_id", run.run_id);
  for (size_t index = 0; index < run.programs.size(); ++index) {
    append_test_case(suite, report, index, options);
  }
  for (pugi::xml_node element : {suites, suite}) {
    element.append_attribute("tests") = run.programs.size();
    element.append_attribute("failures") = suite.select_nodes("testcase/failure").size();
    element.append_attribute("errors") = suite.select_nodes("testcase/error").size();
    element.append_attribute("skipped") = suite.select_nodes("testcase/skipped").size();
    append_time_attribute(element, static_cast<double>(get_wall_time_ms(run).value_or(0)) / 1e3);
  }
  std::ostringstream stream;
  document.save(stream, "  ");
  return stream.str();
}

}  // namespace heddle
