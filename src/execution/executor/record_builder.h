// Turns the runtime's results into records: symbolizes findings and applies suppressions.
#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "execution/executor/symbolizer.h"
#include "runtime_api/messages.h"

namespace heddle {

inline constexpr size_t kMaxRecordTextBytes = 2000;

// Records hold bounded, valid UTF-8, whatever the program put into its messages.
std::string make_record_text(std::string_view text, size_t max_bytes = kMaxRecordTextBytes);

struct ResolvedFinding {
  Finding finding;
  std::string suppression;  // The rule that suppresses the finding, if any.
};

class RecordBuilder {
 public:
  // Both arguments must outlive this object.
  RecordBuilder(Symbolizer& symbolizer, const std::vector<std::string>& suppressions)
      : symbolizer_(symbolizer), suppressions_(suppressions) {}

  // Moves the switch points out of `result`. Throws kUnavailable unless its status is kExecuted,
  // kDiverged or kRefused.
  Record build_record(Prefix prefix, runtime_api::ScheduleResult& result);

  // The reference is valid until the next call.
  const ResolvedFinding& resolve_finding(const runtime_api::RawFinding& raw);

 private:
  ResolvedFinding symbolize_finding(const runtime_api::RawFinding& raw);
  std::string find_suppression(const runtime_api::RawFinding& raw);

  Symbolizer& symbolizer_;
  const std::vector<std::string>& suppressions_;
  std::unordered_map<std::string, ResolvedFinding> findings_by_encoding_;
};

Record make_diverged_record(Prefix prefix, Divergence divergence);

}  // namespace heddle
