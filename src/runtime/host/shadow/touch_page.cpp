// Compiled with -mgeneral-regs-only: it runs between two instructions of the guest.

#include "runtime/host/shadow/marks.h"

namespace heddle::runtime {

PageTracker* page_tracker = nullptr;

extern "C" void heddle_touch_page(uint64_t page) {
  PageTracker& tracker = *page_tracker;
  const bool is_write = page >= kPageWriteFlag;
  page %= kPageWriteFlag;
  TouchedPage& touched = list_page(page);
  if (tracker.prepare_page != nullptr) tracker.prepare_page(touched, is_write);
  get_page_flag(page) = tracker.statuses[page].is_watched ? kUntouchedPage
                        : is_write                        ? kWritablePage
                                                          : kReadablePage;
}

}  // namespace heddle::runtime
