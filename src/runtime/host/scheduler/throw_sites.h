#pragma once

#include <array>

#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

// Remembers where recent exceptions were created, which a test framework's report omits.
class ThrowSites {
 public:
  struct Site {
    uint64_t exception;  // The address of the object, or 0 for an unknown site.
    uint32_t stack_index;
    ThreadId thread;
  };

  explicit ThrowSites(UndoLog& undo_log) : undo_log_(undo_log) {}

  void add_site(const Site& site) { undo_log_.modify(get_slot(site.exception)) = site; }
  void report_exception(uint64_t exception) {
    const Site& site = get_slot(exception);
    if (site.exception == exception) undo_log_.modify(reported_site_) = site;
  }
  const Site& get_reported_site() const { return reported_site_; }

 private:
  Site& get_slot(uint64_t exception) { return sites_[exception % sites_.size()]; }

  UndoLog& undo_log_;
  std::array<Site, 251> sites_{};
  Site reported_site_{};
};

}  // namespace heddle::runtime
