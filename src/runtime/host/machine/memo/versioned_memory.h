// Guest memory that can return to an earlier state, and on which large writes cost O(1).
//
// There are two kinds of write. A line is written at once, and its old bytes are logged. A
// RegionImage is only appended to its region's log, whose hash is the region's version. A page is
// brought up to date when something needs its bytes: it has a stack of the images that were copied
// to it, undoes those that have left the log, and copies the new ones.
//
// Invariant: a line that has no direct write since the snapshot has the snapshot's bytes,
// overwritten by the images in its region's log. So the version determines those bytes.
#pragma once

#include <array>

#include "runtime/host/machine/memo/region_image.h"
#include "runtime/host/machine/native/page_protections.h"
#include "runtime/host/shadow/marks.h"
#include "runtime/host/support/hash.h"
#include "runtime/host/support/line.h"
#include "runtime/host/support/result_table.h"

namespace heddle::runtime {

// At most one may exist.
class VersionedMemory {
 public:
  // From this call on, guest memory changes only through this class and by translated code.
  void start_tracking(const PageProtections& protections);

  // Returns the current bytes at `address`, up to the end of the page, or null if it is not mapped.
  const uint8_t* read_bytes(uint64_t address) {
    const Page& page = get_current_page(address / kPageSize);
    if (page.state == State::kDeferred) return page.content->bytes + address % kPageSize;
    return page.state > State::kUnmapped || is_mapped(address / kPageSize) ? to_pointer(address)
                                                                           : nullptr;
  }

  bool is_writable(uint64_t page) {
    return is_mapped(page) && get_page(page).state >= State::kModified;
  }

  // As is_writable, and the kernel's protection of `page` lets the host write to it.
  bool permits_host_write(uint64_t page) {
    return get_page(page).has_write_permission || probe_write_permission(page);
  }

  // Returns whether memory has the values of `image`, whose pages must be writable.
  bool matches_image(const RegionImage& image) {
    const Region& region = regions_[image.get_region()];
    const RegionImage::Match& match = image.get_last_match();
    return (match.version == region.version &&
            (match.pages & ~region.directly_written_pages) == image.get_pages()) ||
           compare_image(image);
  }

  // Saves the first comparison of an image that was just read from memory.
  void record_matching_image(const RegionImage& image);

  // For these three, the pages must be writable.
  void write_line(uint64_t address, const Line& bytes, uint64_t mask) {
    load_page(address / kPageSize);
    const Line old_bytes = Line::load(to_pointer(address));
    if ((mask & ~old_bytes.get_equal_bytes(bytes)) == 0) return;
    save_line(address, old_bytes);
    old_bytes.blend(bytes, mask).store(to_pointer(address));
  }
  // Lets untracked code write the line, until the next rollback.
  void log_line(uint64_t address) {
    load_page(address / kPageSize);
    save_line(address, Line::load(to_pointer(address)));
  }
  // `image` must live until forget_images.
  void write_image(const RegionImage& image);

  // Notes pages that the guest has protected or unmapped. They remain accessible.
  void protect_pages(PageRange pages, PageProtection protection);
  const PageProtections& get_protections() const { return protections_; }

  // Puts the current bytes of `page` at the guest's address.
  void load_page(uint64_t page) {
    if (get_current_page(page).state == State::kDeferred) copy_content(page);
  }

  // PageTracker::prepare_page: loads the bytes, and before a write saves those that are not
  // interned.
  static void prepare_page(TouchedPage& touched, bool is_write);

  // PageTracker::find_page_hash.
  static const ContentHash* find_page_hash(uint64_t page);

  // A page that translated code has just touched.
  struct Commit {
    TouchedPage touched;
    const uint8_t* original_bytes;        // Null if the page cannot change.
    const PageContent* original_content;  // Null unless those bytes are interned.
    const PageContent* content;           // Null unless the new bytes are interned.
  };
  Commit begin_commit(TouchedPage touched, bool is_written, bool needs_original_content);
  // Call one of these three for each Commit. They record the writes to `lines` as direct ones or as
  // part of the region's last image, or they undo them.
  void commit_lines(const Commit& commit, uint64_t lines);
  void commit_image(const Commit& commit, uint64_t lines);
  void revert_lines(const Commit& commit, uint64_t lines);

  // Returns a target for roll_back.
  uint64_t mark_position() {
    ++mark_count_;
    return change_count_;
  }
  void roll_back(uint64_t position);

  PageStore& get_store() { return store_; }
  // These two require position 0.
  void forget_images();
  void mark_contents();

  uint64_t get_seen_bytes() const { return seen_pages_.size() * kPageSize; }
  uint64_t get_initial_content_bytes() const { return initial_content_bytes_; }
  uint64_t get_log_bytes() const { return change_count_ * sizeof(Change) + copy_records_.size(); }

 private:
  enum class State : uint8_t {
    kUnseen,
    kUnmapped,
    kConstant,
    kModified,  // The bytes are at the guest's address only.
    kLoaded,    // The bytes are `content`, and are at the guest's address too.
    kDeferred,  // The bytes are `content`.
  };

  struct LoggedImage {
    const RegionImage* image;
    uint64_t pages;
    ContentHash version;  // Of the log up to this image.
  };

  // Undoes the copy of an image to a page. The old bytes of `saved_lines` follow it.
  struct CopyRecord {
    CopyRecord* previous;
    const RegionImage* image;
    ContentHash version;
    const PageContent* old_content;  // Not null if `saved_lines` is empty.
    uint64_t saved_lines;
  };

  // `content` and `state` describe the page as of `version`.
  struct alignas(kLineSize) Page {
    ContentHash version;
    const PageContent* content;
    uint64_t directly_written_lines;
    // Those that have a Change since the last copy, and since mark_count_ became `mark_count`.
    uint64_t saved_lines;
    uint64_t mark_count : 48;
    State state;
    bool has_write_permission;  // False until a probe has succeeded.
    uint32_t copy_count;
    uint32_t log_size;  // At `version`.
    CopyRecord* last_copy;

    void set_resident_content(const PageContent* new_content) {
      content = new_content;
      state = new_content != nullptr ? State::kLoaded : State::kModified;
    }
    void defer_content(const PageContent* new_content) {
      if (content != new_content) state = State::kDeferred;
      content = new_content;
    }
  };

  struct Region {
    ContentHash version;
    uint64_t directly_written_pages;  // A superset.
    std::vector<LoggedImage>* log;    // Null until the first image.
    std::array<Page, kPagesPerRegion> pages;
  };

  struct Change {
    enum Kind : uint32_t {
      kLine,        // The other fields are the old state of the line and its page.
      kImage,       // The last image of the region of `address` was added.
      kProtection,  // The last change of protections_ was made.
    };

    uint64_t address;
    Kind kind;
    uint32_t copy_count;
    const PageContent* content;
    uint64_t directly_written_lines;
    Line bytes;
  };

  void add_seen_page(uint64_t page);
  bool is_mapped(uint64_t page);
  bool probe_write_permission(uint64_t page);
  void add_change(Change::Kind kind, uint64_t address) {
    changes_[change_count_].kind = kind;
    changes_[change_count_++].address = address;
  }
  void release_saved_bytes(const Commit& commit);

  Page& get_page(uint64_t page) const {
    return regions_[get_region(page)].pages[page % kPagesPerRegion];
  }

  [[gnu::always_inline]] Page& get_current_page(uint64_t page_number) {
    Region& region = regions_[get_region(page_number)];
    Page& page = region.pages[page_number % kPagesPerRegion];
    if (page.version != region.version) update_page(page_number);
    return page;
  }

  void save_line(uint64_t address, const Line& old_bytes) {
    Region& region = regions_[get_region(address / kPageSize)];
    Page& page = region.pages[address / kPageSize % kPagesPerRegion];
    const uint64_t line_bit = uint64_t{1} << address / kLineSize % kLinesPerPage;
    if (page.mark_count != mark_count_) {
      page.mark_count = mark_count_;
      page.saved_lines = 0;
    } else if ((page.saved_lines & line_bit) != 0 && page.content == nullptr) {
      return;
    }
    page.saved_lines |= line_bit;
    changes_[change_count_++] = {
        address,  Change::kLine, page.copy_count, page.content, page.directly_written_lines,
        old_bytes};
    region.directly_written_pages |= get_page_bit(address / kPageSize);
    page.directly_written_lines |= line_bit;
    page.set_resident_content(nullptr);
  }

  // In image_matching.cpp.
  bool compare_image(const RegionImage& image);
  bool has_current_page(const RegionImage& image) const;
  uint64_t find_directly_written_pages(const RegionImage& image);
  bool overlaps_image(const LoggedImage& logged, const RegionImage& image);
  ContentHash hash_overlapping_images(const RegionImage& image, uint64_t pages);
  std::span<const RegionImage*> list_last_writers(const RegionImage& image,
                                                  std::span<const RegionImage*> buffer);
  void record_last_writers(const RegionImage& image, uint64_t pages);
  bool compare_page(const RegionImage& image, uint64_t page);

  // In page_update.cpp. These use no vector register.
  void update_page(uint64_t page);
  size_t undo_outdated_copies(uint64_t page, std::span<const LoggedImage> log);
  void undo_copies(uint64_t page, uint32_t kept_count);
  void copy_image(uint64_t page, const LoggedImage& logged);
  void push_copy_record(Page& page, const LoggedImage& logged, uint64_t changed_lines,
                        const uint8_t* old_bytes);
  void copy_content(uint64_t page);

  static VersionedMemory* instance_;

  PageStore store_;
  RegionTable<Region> regions_;
  Change* const changes_ = reinterpret_cast<Change*>(reserve_growing_memory(256 * kGibibyte));
  uint64_t change_count_ = 0;
  uint64_t mark_count_ = 0;
  ResultTable matching_pages_;  // By a hash of written images, and an image.
  ResultTable overlaps_;        // By two images.
  // The memory of CopyRecords, and the free ones by the logarithm of their capacity in lines.
  AddressRange copy_records_;
  std::array<CopyRecord*, 7> free_copy_records_{};
  std::vector<uint64_t> seen_pages_;
  tsl::robin_map<uint64_t, uint64_t, AddressHash> seen_counts_by_huge_page_;
  PageProtections protections_;
  uint64_t initial_content_bytes_ = 0;
};

}  // namespace heddle::runtime
