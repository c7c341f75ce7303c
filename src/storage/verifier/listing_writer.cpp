#include "storage/verifier/listing_writer.h"

#include <fmt/compile.h>

#include <nlohmann/json.hpp>

#include "search/schedule/outcome.h"

namespace heddle {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kFlushBytes = size_t{256} << 10;

const char* get_state_name(UnexploredState state) {
  static constexpr std::array kStateNames = {"pending", "diverged", "blocked"};
  return kStateNames.at(static_cast<size_t>(state));
}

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
                  R"("restricted_loops":{},"uninterleaved_races":{},"switch_points":[)"),
      program_name_json, format_prefix(record.prefix), record.preemption_count,
      get_outcome_name(record.get_outcome()), record.fingerprint,
      format_findings_json(record.findings),
      record.matched_suppressions.empty() ? "[]" : format_json_line(record.matched_suppressions),
      record.reached_step_limit, record.fairness_excluded_choice,
      record.restricted_loops.empty() ? "[]" : format_json_line(record.restricted_loops),
      record.uninterleaved_races.empty() ? "[]" : format_json_line(record.uninterleaved_races));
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
  if (request_.kind != ListingKind::kSchedules || is_closed_) return write_current_range();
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
  if (lists_ranges()) {
    if (prefix.empty()) return write_range("root", "root", 1, state);
    return add_sibling_range(
        {{prefix.begin(), prefix.end() - 1}, prefix.back(), prefix.back(), 1, state});
  }
  const char* state_name = get_state_name(state);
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

void ListingWriter::add_sibling_range(SiblingRange range) {
  if (current_range_ && current_range_->state == range.state &&
      current_range_->parent == range.parent) {
    current_range_->last = range.last;
    current_range_->prefix_count += range.prefix_count;
    return;
  }
  write_current_range();
  current_range_ = std::move(range);
}

void ListingWriter::write_current_range() {
  if (!current_range_) return;
  SiblingRange range = *std::exchange(current_range_, std::nullopt);
  Prefix& prefix = range.parent;
  prefix.push_back(range.first);
  const std::string first = format_prefix(prefix);
  prefix.back() = range.last;
  write_range(first, format_prefix(prefix), range.prefix_count, range.state);
}

void ListingWriter::write_range(std::string_view first, std::string_view last,
                                uint64_t prefix_count, UnexploredState state) {
  if (request_.is_json) {
    lines_ += fmt::format(
        R"({{"program":{},"first_prefix":"{}","last_prefix":"{}","prefix_count":{},"state":"{}"}})",
        program_name_json_, first, last, prefix_count, get_state_name(state));
  } else {
    lines_ += fmt::format("{}\t{}\t{}\t{}", first, last, prefix_count, get_state_name(state));
  }
  finish_line();
}

void ListingWriter::finish_listing() {
  write_current_range();
  flush_lines();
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
