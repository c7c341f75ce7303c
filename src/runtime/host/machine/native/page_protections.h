// The protections that the kernel model gives to the pages of file mappings. The native machine
// applies them to the real pages. The memoizing machine compares each segment with them instead,
// and leaves a schedule that faults to the native one.
#pragma once

#include "runtime/abi/request.h"
#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/interval_map.h"

namespace heddle::runtime {

// By page number.
using PageProtections = IntervalMap<PageProtection>;

struct ProtectionChange {
  PageRange pages;
  PageProtection protection;
};

inline bool permits_access(PageProtection protection, bool is_write) {
  return protection <= (is_write ? PageProtection::kReadWrite : PageProtection::kReadOnly);
}

// Returns the pages of a request for Service::kProtectPages or Service::kAccessMapping.
inline PageRange get_requested_pages(const Request& request) {
  return {request.object / kPageSize,
          align_up(request.object + static_cast<uint64_t>(request.value), kPageSize) / kPageSize};
}

// Returns the pages whose protection the segment after `request` ignores.
inline PageRange get_exempt_pages(const Request& request) {
  const bool is_write = request.header.service == Service::kAccessMapping && request.operand != 0;
  return is_write ? get_requested_pages(request) : PageRange{};
}

void protect_real_pages(PageRange pages, PageProtection protection);

// Gives the protected members of `pages` their protection, or makes them writable if `is_enforced`
// is false.
void enforce_protections(const PageProtections& protections, PageRange pages, bool is_enforced);

}  // namespace heddle::runtime
