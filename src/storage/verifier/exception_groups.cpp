#include "storage/verifier/exception_groups.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "search/schedule/signature.h"

namespace heddle {
namespace {

constexpr ptrdiff_t kMaxListedTextCount = 20;

// Returns the part of the location before the exception's text, or an empty view if it has none.
std::string_view get_throw_site(const BugGroup& group) {
  const size_t end = group.location.find(": ");
  if (end == std::string::npos || !decode_signatures(group.signature).back().is_throw_site)
    return {};
  return std::string_view(group.location).substr(0, end + 2);
}

bool have_one_throw_site(const BugGroup& left, const BugGroup& right) {
  return left.kind == right.kind && !get_throw_site(left).empty() &&
         get_throw_site(left) == get_throw_site(right);
}

}  // namespace

bool is_same_bug(const BugGroup& left, const BugGroup& right) {
  return (left.kind == right.kind && left.location == right.location) ||
         have_one_throw_site(left, right);
}

void merge_exception_groups(std::vector<BugGroup>& groups) {
  std::vector<BugGroup> merged_groups;
  for (auto begin = groups.begin(); begin != groups.end();) {
    const auto end = std::find_if_not(begin + 1, groups.end(), [&](const BugGroup& group) {
      return have_one_throw_site(*begin, group);
    });
    std::sort(begin, end, [](const BugGroup& left, const BugGroup& right) {
      return std::tie(left.preemption_count, left.prefix) <
             std::tie(right.preemption_count, right.prefix);
    });
    BugGroup& merged = merged_groups.emplace_back(std::move(*begin));
    ptrdiff_t text_count = 0;
    while (++begin != end) {
      merged.schedule_count += begin->schedule_count;
      append_signatures(merged.signature, begin->signature);
      if (++text_count > kMaxListedTextCount) continue;
      merged.message += fmt::format("\nwith prefix {}: {}", format_prefix(begin->prefix),
                                    begin->location.substr(get_throw_site(*begin).size()));
    }
    if (text_count > kMaxListedTextCount) {
      merged.message += fmt::format("\nand {} more", text_count - kMaxListedTextCount);
    }
  }
  groups = std::move(merged_groups);
}

}  // namespace heddle
