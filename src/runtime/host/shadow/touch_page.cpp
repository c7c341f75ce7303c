// Compiled with -mgeneral-regs-only: it runs between two instructions of the guest.

#include "runtime/host/shadow/marks.h"

namespace heddle::runtime {

PageTracker* page_tracker = nullptr;

extern "C" void heddle_touch_page(uint64_t page) {
  PageTracker& tracker = *page_tracker;
  const bool is_write = page >= kPageWriteFlag;
  page %= kPageWriteFlag;
  PageTracker::PageStatus& status = tracker.statuses[page];
  if (status.list_number == 0) {
    tracker.touched_pages[tracker.touched_page_count++] = {page, nullptr};
    status.list_number = tracker.touched_page_count;
  }
  if (tracker.prepare_page != nullptr) {
    tracker.prepare_page(tracker.touched_pages[status.list_number - 1], is_write);
  }
  get_page_flag(page) = status.is_watched ? kUntouchedPage
                        : is_write        ? kWritablePage
                                          : kReadablePage;
}

}  // namespace heddle::runtime
