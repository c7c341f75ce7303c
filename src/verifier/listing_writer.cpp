#include "verifier/listing_writer.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "schedule/outcome.h"

namespace heddle {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kFlushBytes = size_t{256} << 10;

std::string format_json_line(const Json& object) {
  return object.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

std::string format_record_json(const std::string& program_name, const Record& record) {
  Json findings = Json::array();
  for (const Finding& finding : record.findings) {
    findings.push_back({{"kind", get_outcome_name(finding.kind)},
                        {"location", finding.location},
                        {"message", finding.message}});
  }
  Json switch_points = Json::array();
  for (const SwitchPointSpan& span : record.switch_points) {
    Json alternatives = Json::array();
    for (const ThreadId thread : span.alternatives) alternatives.push_back(thread);
    switch_points.push_back({{"first_step", span.first_step},
                             {"step_count", span.step_count},
                             {"alternatives", std::move(alternatives)},
                             {"is_preemption", span.is_preemption}});
  }
  return format_json_line({{"program", program_name},
                           {"prefix", format_prefix(record.prefix)},
                           {"preemption_count", record.preemption_count},
                           {"outcome", get_outcome_name(record.get_outcome())},
                           {"fingerprint", fmt::format("{:016x}", record.fingerprint)},
                           {"findings", std::move(findings)},
                           {"matched_suppressions", record.matched_suppressions},
                           {"reached_step_limit", record.reached_step_limit},
                           {"fairness_excluded_choice", record.fairness_excluded_choice},
                           {"switch_points", std::move(switch_points)}});
}

}  // namespace

void ListingWriter::write_schedule(const EncodedRecord& record) {
  if (request_.kind != ListingKind::kSchedules || is_closed_) return;
  if (request_.is_json) {
    lines_ += format_record_json(request_.program_name, record.decode_record());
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
    lines_ += format_json_line({{"program", request_.program_name},
                                {"prefix", format_prefix(prefix)},
                                {"state", state_name}});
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
