#include "storage/verifier/listing_writer.h"

#include <fmt/compile.h>

#include <nlohmann/json.hpp>

#include "search/schedule/outcome.h"

namespace heddle {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kFlushBytes = size_t{256} << 10;

std::string format_json_line(const Json& object) {
  return object.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

std::string format_findings_json(const std::vector<Finding>& findings) {
  if (findings.empty()) return "[]";
  Json array = Json::array();
  for (const Finding& finding : findings) {
    array.push_back({{"kind", get_outcome_name(finding.kind)},
                     {"location", finding.location},
                     {"message", finding.message}});
  }
  return format_json_line(array);
}

// Only text from the program goes through a Json value, which is ten times slower.
void append_record_json(std::string_view program_name_json, const Record& record,
                        std::string& lines) {
  fmt::memory_buffer line;
  const fmt::appender output(line);
  fmt::format_to(
      output,
      FMT_COMPILE(R"({{"program":{},"prefix":"{}","preemption_count":{},"outcome":"{}",)"
                  R"("fingerprint":"{:016x}","findings":{},"matched_suppressions":{},)"
                  R"("reached_step_limit":{},"fairness_excluded_choice":{},)"
                  R"("restricted_loops":{},"switch_points":[)"),
      program_name_json, format_prefix(record.prefix), record.preemption_count,
      get_outcome_name(record.get_outcome()), record.fingerprint,
      format_findings_json(record.findings),
      record.matched_suppressions.empty() ? "[]" : format_json_line(record.matched_suppressions),
      record.reached_step_limit, record.fairness_excluded_choice,
      record.restricted_loops.empty() ? "[]" : format_json_line(record.restricted_loops));
  for (std::string_view separator; const SwitchPointSpan& span : record.switch_points) {
    if (span.kind != ChoiceKind::kThread) continue;
    fmt::format_to(output, FMT_COMPILE(R"({}{{"first_step":{},"step_count":{},"alternatives":[)"),
                   std::exchange(separator, ","), span.first_step, span.step_count);
    for (std::string_view comma; const ThreadId thread : span.alternatives) {
      fmt::format_to(output, FMT_COMPILE("{}{}"), std::exchange(comma, ","), thread);
    }
    fmt::format_to(output, FMT_COMPILE(R"(],"is_preemption":{}}})"), span.is_preemption);
  }
  fmt::format_to(output, FMT_COMPILE(R"(],"deviation_points":[)"));
  for (std::string_view separator; const SwitchPointSpan& span : record.switch_points) {
    if (span.kind == ChoiceKind::kThread) continue;
    for (const uint32_t index : span.alternatives) {
      fmt::format_to(output, FMT_COMPILE(R"({}"{}")"), std::exchange(separator, ","),
                     format_prefix({{span.first_step, {span.kind, index}}}));
    }
  }
  lines.append(line.data(), line.size()).append("]}");
}

}  // namespace

ListingWriter::ListingWriter(ListingRequest request)
    : request_(std::move(request)), program_name_json_(format_json_line(request_.program_name)) {}

void ListingWriter::write_schedule(const EncodedRecord& record) {
  if (request_.kind != ListingKind::kSchedules || is_closed_) return;
  if (request_.is_json) {
    append_record_json(program_name_json_, record.decode_record(), lines_);
  } else {
    append_prefix(record.prefix, lines_);
    lines_ += '\t';
    lines_ += std::to_string(record.preemption_count);
    lines_ += '\t';
    lines_ += get_outcome_name(record.get_outcome());
  }
  finish_line();
}

void ListingWriter::write_unexplored(const Prefix& prefix, UnexploredState state) {
  static constexpr std::array kStateNames = {"pending", "diverged", "blocked"};
  const char* state_name = kStateNames.at(static_cast<size_t>(state));
  if (request_.is_json) {
    lines_ += fmt::format(R"({{"program":{},"prefix":"{}","state":"{}"}})", program_name_json_,
                          format_prefix(prefix), state_name);
  } else {
    append_prefix(prefix, lines_);
    lines_ += '\t';
    lines_ += state_name;
  }
  finish_line();
}

void ListingWriter::finish_line() {
  lines_ += '\n';
  if (lines_.size() >= kFlushBytes) flush_lines();
}

void ListingWriter::flush_lines() {
  if (!is_closed_ && !lines_.empty()) is_closed_ = !request_.write_lines(lines_);
  lines_.clear();
}

}  // namespace heddle
