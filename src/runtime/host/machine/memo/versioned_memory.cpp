#include "runtime/host/machine/memo/versioned_memory.h"

#include <utility>

#include "runtime/host/support/host_allocator.h"
#include "runtime/host/support/modules.h"

namespace heddle::runtime {

VersionedMemory* VersionedMemory::instance_ = nullptr;

void VersionedMemory::start_tracking(const PageProtections& protections) {
  protections_ = protections;
  enforce_protections(protections, kPageFlags, false);
  instance_ = this;
  page_tracker->prepare_page = prepare_page;
  page_tracker->find_page_hash = find_page_hash;
  copy_records_.begin = copy_records_.end = to_address(reserve_growing_memory(64 * kGibibyte));
  for (const AddressRange& range : list_constant_ranges()) {
    for (uint64_t page = range.begin / kPageSize; page < range.end / kPageSize; ++page) {
      get_page(page).state = State::kConstant;
    }
  }
}

// A well-used part of a heap gets a huge page, and so does its shadow. The advice may fail.
void VersionedMemory::add_seen_page(uint64_t page) {
  constexpr uint64_t kHugePageSize = 2 * kMebibyte;
  constexpr uint64_t kMinSeenPageCount = 96;
  constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE, from Linux 6.1.
  seen_pages_.push_back(page);
  const uint64_t address = page * kPageSize & -kHugePageSize;
  if (!kHeaps.get_range().contains(address) ||
      ++seen_counts_by_huge_page_[address] != kMinSeenPageCount) {
    return;
  }
  const uint64_t shadow = (address + kHugePageSize / 2 - kShadowDistance) & -kHugePageSize;
  for (uint64_t begin : {address, shadow})
    call_kernel(SYS_madvise, begin, kHugePageSize, kCollapseAdvice);
}

bool VersionedMemory::is_mapped(uint64_t page) {
  if (get_page(page).state > State::kUnmapped) return true;
  TouchedPage touched{page, nullptr};
  prepare_page(touched, false);
  release_saved_bytes(begin_commit(touched, false, true));
  if (get_page(page).state != State::kUnmapped) return true;
  // The page may belong to a thread that no schedule has created yet.
  get_page(page).state = State::kUnseen;
  return false;
}

// The running segment's writes are not committed yet.
const ContentHash* VersionedMemory::find_page_hash(uint64_t page) {
  if (get_page_flag(page) == kWritablePage || page_tracker->statuses[page].is_watched)
    return nullptr;
  const PageContent* content = instance_->get_current_page(page).content;
  return content != nullptr ? &instance_->store_.get_hash(content) : nullptr;
}

bool VersionedMemory::probe_write_permission(uint64_t page) {
  uint8_t* byte = to_pointer(page * kPageSize);
  return get_page(page).has_write_permission =
             is_writable(page) && heddle_copy_or_fail(byte, byte, 1);
}

void VersionedMemory::write_image(const RegionImage& image) {
  Region& region = regions_[image.get_region()];
  if (region.log == nullptr) region.log = new std::vector<LoggedImage>;
  region.version = chain_hashes(region.version, image.get_hash());
  region.log->push_back({&image, image.get_pages(), region.version});
  add_change(Change::kImage, image.get_region() * kPagesPerRegion * kPageSize);
}

void VersionedMemory::protect_pages(PageRange pages, PageProtection protection) {
  protections_.set_value(pages, protection);
  add_change(Change::kProtection, 0);
}

VersionedMemory::Commit VersionedMemory::begin_commit(TouchedPage touched, bool is_written,
                                                      bool needs_original_content) {
  Page& page = get_page(touched.page);
  const uint8_t* current_bytes = to_pointer(touched.page * kPageSize);
  if (page.state == State::kUnseen) {
    add_seen_page(touched.page);
    page.set_resident_content(store_.intern_buffer(touched.saved_bytes));
    if (page.content == std::exchange(touched.saved_bytes, nullptr)) {
      initial_content_bytes_ += kPageSize;
    }
  } else if (page.state == State::kModified) {
    if (!needs_original_content) {
      return {touched, is_written ? touched.saved_bytes->bytes : current_bytes};
    }
    page.set_resident_content(
        is_written ? store_.intern_buffer(std::exchange(touched.saved_bytes, nullptr))
                   : store_.intern_copy(current_bytes));
  }
  return {touched, page.content != nullptr ? page.content->bytes : nullptr, page.content};
}

void VersionedMemory::commit_lines(const Commit& commit, uint64_t lines) {
  for_each_bit(lines, [&](uint64_t line) {
    const uint64_t offset = line * kLineSize;
    save_line(commit.touched.page * kPageSize + offset, Line::load(commit.original_bytes + offset));
  });
  release_saved_bytes(commit);
}

void VersionedMemory::commit_image(const Commit& commit, uint64_t lines) {
  const std::vector<LoggedImage>& log = *regions_[get_region(commit.touched.page)].log;
  Page& page = get_page(commit.touched.page);
  if (lines != 0) {
    push_copy_record(page, log.back(), lines, commit.original_bytes);
    page.set_resident_content(commit.content);
  }
  page.version = log.back().version;
  page.log_size = log.size();
  release_saved_bytes(commit);
}

void VersionedMemory::revert_lines(const Commit& commit, uint64_t lines) {
  for_each_bit(lines, [&](uint64_t line) {
    uint8_t* current = to_pointer(commit.touched.page * kPageSize + line * kLineSize);
    const uint8_t* original = commit.original_bytes + line * kLineSize;
    // A line that a faulting write has marked may be read-only.
    if (!has_equal_bytes(current, original, kAllBits)) Line::load(original).store(current);
  });
  release_saved_bytes(commit);
}

void VersionedMemory::release_saved_bytes(const Commit& commit) {
  if (commit.touched.saved_bytes != nullptr) store_.release_buffer(commit.touched.saved_bytes);
}

void VersionedMemory::roll_back(uint64_t position) {
  ++mark_count_;
  while (change_count_ > position) {
    const Change& change = changes_[--change_count_];
    const uint64_t page_number = change.address / kPageSize;
    if (change.kind == Change::kLine) {
      Page& page = get_page(page_number);
      if (page.copy_count != change.copy_count) undo_copies(page_number, change.copy_count);
      if (page.state == State::kDeferred) copy_content(page_number);
      change.bytes.store(to_pointer(change.address));
      page.set_resident_content(change.content);
      page.directly_written_lines = change.directly_written_lines;
    } else if (change.kind == Change::kImage) {
      Region& region = regions_[get_region(page_number)];
      region.log->pop_back();
      region.version = region.log->empty() ? ContentHash{} : region.log->back().version;
    } else {
      protections_.undo_change();
    }
  }
}

void VersionedMemory::forget_images() {
  for (uint64_t page : seen_pages_) get_current_page(page);
  discard_memory(copy_records_);
  copy_records_.end = copy_records_.begin;
  free_copy_records_ = {};
}

void VersionedMemory::mark_contents() {
  for (uint64_t page : seen_pages_) store_.mark_content(get_page(page).content);
}

}  // namespace heddle::runtime
