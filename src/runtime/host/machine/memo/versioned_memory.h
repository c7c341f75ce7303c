// Guest memory that can return to an earlier state.
//
// Replacing a whole page only changes a pointer. The bytes are copied to the guest's address when
// code that really runs touches the page. Smaller writes go there at once and save the old line.
// Both writing and rolling back thus cost what was changed, whatever the size of the heap.
#pragma once

#include "runtime/host/machine/memo/page_store.h"
#include "runtime/host/shadow/access_set.h"
#include "runtime/host/shadow/marks.h"
#include "runtime/host/support/line.h"

namespace heddle::runtime {

// At most one may exist.
class VersionedMemory {
 public:
  // From this call on, guest memory changes only through this class and by translated code.
  void start_tracking();

  // Returns the content of the page if it is interned.
  const PageContent* get_content(uint64_t page) const { return pages_[page].content; }

  // Returns the current bytes at `address`, up to the end of the page, or null if it is not mapped.
  const uint8_t* read_bytes(uint64_t address) {
    const Page& page = get_seen_page(address / kPageSize);
    if (page.state == State::kDeferred) return page.content->bytes + address % kPageSize;
    return page.state <= State::kUnmapped ? nullptr : to_pointer(address);
  }

  bool is_writable(uint64_t page) { return get_seen_page(page).state >= State::kModified; }

  // The page must be writable.
  void write_line(uint64_t address, const Line& bytes, uint64_t mask) {
    if (pages_[address / kPageSize].state == State::kDeferred) load_page(address / kPageSize);
    const Line old_bytes = Line::load(to_pointer(address));
    save_line(address, old_bytes);
    old_bytes.blend(bytes, mask).store(to_pointer(address));
  }

  void replace_page(uint64_t page, const PageContent* content);

  // Notes pages that the guest has unmapped. They remain accessible.
  void unmap_pages(PageRange pages);
  const std::vector<PageRange>& get_unmapped_ranges() const { return unmapped_ranges_; }

  // Copies a deferred page to the guest's address. Uses no vector register.
  void load_page(uint64_t page);

  // PageTracker::prepare_page: loads the bytes, and saves them if they are not interned.
  static void prepare_page(TouchedPage& touched, uint64_t size);

  // After a segment has run, call these for each page that it touched, in this order.
  // Returns the bytes before the segment, or null if the page cannot change. They are interned
  // afterwards if `needs_content`.
  const uint8_t* begin_page_commit(const TouchedPage& touched, bool needs_content);
  // `content` is the page's new content, or null if it is not interned.
  void end_page_commit(const TouchedPage& touched, uint64_t written_lines,
                       const PageContent* content);

  uint64_t get_position() const { return change_count_; }
  void roll_back(uint64_t position);

  PageStore& get_store() { return store_; }
  // Requires position 0.
  void mark_contents();
  uint64_t get_seen_bytes() const { return seen_pages_.size() * kPageSize; }
  uint64_t get_initial_content_bytes() const { return initial_content_bytes_; }
  uint64_t get_log_bytes() const {
    return change_count_ * sizeof(Change) + saved_line_count_ * kLineSize;
  }

 private:
  enum class State : uint64_t {
    kUnseen,
    kUnmapped,
    kConstant,
    kModified,  // The bytes are at the guest's address only.
    kLoaded,    // The bytes are `content`, and are at the guest's address too.
    kDeferred,  // The bytes are `content`.
  };

  struct Page {
    const PageContent* content;
    State state;
  };

  struct Change {
    enum Kind : uint64_t {
      kLine,         // The line's old bytes are the last of saved_lines_.
      kFirstWrite,   // The page was kLoaded with `content` before the line changes that follow.
      kUnmapping,    // The last of unmapped_ranges_ was added.
      kReplacement,  // The page had `content`.
    };

    uint64_t address : 62;
    Kind kind : 2;
    const PageContent* content;
  };

  const Page& get_seen_page(uint64_t page) {
    if (pages_[page].state == State::kUnseen) read_initial_content(page);
    return pages_[page];
  }

  void save_line(uint64_t address, const Line& old_bytes) {
    Page& page = pages_[address / kPageSize];
    if (page.state != State::kModified) {
      changes_[change_count_++] = {address, Change::kFirstWrite, page.content};
      page = {nullptr, State::kModified};
    }
    changes_[change_count_++] = {address, Change::kLine};
    saved_lines_[saved_line_count_++] = old_bytes;
  }

  void read_initial_content(uint64_t page);

  static VersionedMemory* instance_;

  PageStore store_;
  PageTable<Page> pages_;
  std::vector<uint64_t> seen_pages_;
  std::vector<PageRange> unmapped_ranges_;
  uint64_t initial_content_bytes_ = 0;
  Change* const changes_ = reinterpret_cast<Change*>(reserve_host_memory(64 * kGibibyte));
  Line* const saved_lines_ = reinterpret_cast<Line*>(reserve_host_memory(256 * kGibibyte));
  uint64_t change_count_ = 0;
  uint64_t saved_line_count_ = 0;
};

}  // namespace heddle::runtime
