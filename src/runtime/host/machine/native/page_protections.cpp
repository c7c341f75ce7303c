#include "runtime/host/machine/native/page_protections.h"

#include <sys/mman.h>

#include "runtime/host/support/system.h"

namespace heddle::runtime {

void protect_real_pages(PageRange pages, PageProtection protection) {
  const int flags = (permits_access(protection, false) ? PROT_READ : 0) |
                    (permits_access(protection, true) ? PROT_WRITE : 0);
  if (call_kernel(SYS_mprotect, pages.begin * kPageSize, pages.size() * kPageSize, flags) < 0) {
    exit_with_error("cannot protect a mapping of a file; raise vm.max_map_count");
  }
}

void enforce_protections(const PageProtections& protections, PageRange pages, bool is_enforced) {
  for (const auto& [range, protection] : protections.find_entries(pages)) {
    protect_real_pages({std::max(range.begin, pages.begin), std::min(range.end, pages.end)},
                       is_enforced ? protection : PageProtection::kReadWrite);
  }
}

}  // namespace heddle::runtime
