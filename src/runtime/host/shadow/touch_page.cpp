// Compiled with -mgeneral-regs-only: it runs between two instructions of the guest.

#include "runtime/host/shadow/marks.h"

namespace heddle::runtime {

PageTracker* page_tracker = nullptr;

extern "C" void heddle_touch_page(uint64_t page) {
  PageTracker& tracker = *page_tracker;
  const bool is_write = page >= kPageWriteFlag;
  page %= kPageWriteFlag;
  bool is_watched = false;
  for (uint64_t listed_page = page; listed_page <= page + 1; ++listed_page) {
    PageTracker::PageStatus& status = tracker.statuses[listed_page];
    is_watched |= status.is_watched;
    if (status.list_number == 0) {
      tracker.touched_pages[tracker.touched_page_count++] = {listed_page, nullptr};
      status.list_number = tracker.touched_page_count;
    }
    if (tracker.prepare_page != nullptr) {
      tracker.prepare_page(tracker.touched_pages[status.list_number - 1],
                           listed_page == page ? kPageSize : kLineSize, is_write);
    }
  }
  get_page_flag(page) = is_watched ? kUntouchedPage : is_write ? kWritablePage : kReadablePage;
}

}  // namespace heddle::runtime
