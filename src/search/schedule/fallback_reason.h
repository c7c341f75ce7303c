// Why the default executor replayed a schedule instead of memoizing it.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <string>

namespace heddle {

struct FallbackReason {
  std::string cause;
  std::string location;  // Such as "log.h:88"; empty if the cause has no source line.

  auto operator<=>(const FallbackReason&) const = default;  // NOLINT(modernize-use-nullptr)
  void visit_fields(auto& visit) { visit(cause, location); }
};

using FallbackCounts = std::map<FallbackReason, uint64_t>;

// A cause may contain an address, so the number of distinct reasons needs a limit.
inline void add_fallback_count(FallbackCounts& counts, const FallbackReason& reason,
                               uint64_t schedule_count) {
  constexpr size_t kMaxReasonCount = 32;
  const bool is_listed = counts.size() < kMaxReasonCount || counts.contains(reason);
  counts[is_listed ? reason : FallbackReason{"other causes", ""}] += schedule_count;
}

}  // namespace heddle
