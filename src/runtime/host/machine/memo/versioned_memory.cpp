#include "runtime/host/machine/memo/versioned_memory.h"

#include "runtime/host/support/modules.h"

namespace heddle::runtime {

VersionedMemory* VersionedMemory::instance_ = nullptr;

void VersionedMemory::start_tracking() {
  instance_ = this;
  page_tracker->prepare_page = prepare_page;
  for (const AddressRange& range : list_constant_ranges()) {
    for (uint64_t page = range.begin / kPageSize; page < range.end / kPageSize; ++page) {
      pages_[page].state = State::kConstant;
    }
  }
}

void VersionedMemory::read_initial_content(uint64_t page) {
  TouchedPage touched{page, nullptr};
  prepare_page(touched, kPageSize);
  begin_page_commit(touched, true);
  // The page may belong to a thread that no schedule has created yet.
  if (pages_[page].state == State::kUnmapped) pages_[page].state = State::kUnseen;
}

void VersionedMemory::replace_page(uint64_t page, const PageContent* content) {
  const PageContent* old_content = pages_[page].content;
  if (old_content == content) return;
  if (old_content == nullptr) old_content = store_.intern_copy(to_pointer(page * kPageSize));
  changes_[change_count_++] = {page * kPageSize, Change::kReplacement, old_content};
  pages_[page] = {content, State::kDeferred};
}

void VersionedMemory::unmap_pages(PageRange pages) {
  unmapped_ranges_.push_back(pages);
  changes_[change_count_++] = {0, Change::kUnmapping};
}

const uint8_t* VersionedMemory::begin_page_commit(const TouchedPage& touched, bool needs_content) {
  Page& page = pages_[touched.page];
  if (page.state == State::kUnseen) {
    seen_pages_.push_back(touched.page);
    page = {store_.intern_buffer(touched.original_content), State::kLoaded};
    if (page.content == touched.original_content) initial_content_bytes_ += kPageSize;
  } else if (page.state == State::kModified) {
    if (!needs_content) return touched.original_content->bytes;
    page = {store_.intern_buffer(touched.original_content), State::kLoaded};
  } else if (touched.original_content != nullptr) {
    store_.release_buffer(touched.original_content);
  }
  return page.content != nullptr ? page.content->bytes : nullptr;
}

void VersionedMemory::end_page_commit(const TouchedPage& touched, uint64_t written_lines,
                                      const PageContent* content) {
  Page& page = pages_[touched.page];
  const uint64_t address = touched.page * kPageSize;
  if (content != nullptr) {
    if (content != page.content)
      changes_[change_count_++] = {address, Change::kReplacement, page.content};
    page.content = content;
    return;
  }
  const bool has_buffer = page.state == State::kModified;
  const uint8_t* original = has_buffer ? touched.original_content->bytes : page.content->bytes;
  for_each_bit(written_lines, [&](uint64_t line) {
    save_line(address + line * kLineSize, Line::load(original + line * kLineSize));
  });
  if (has_buffer) store_.release_buffer(touched.original_content);
}

void VersionedMemory::roll_back(uint64_t position) {
  while (change_count_ > position) {
    const Change& change = changes_[--change_count_];
    const uint64_t page = change.address / kPageSize;
    if (change.kind == Change::kLine) {
      load_page(page);
      saved_lines_[--saved_line_count_].store(to_pointer(change.address));
      pages_[page] = {nullptr, State::kModified};
    } else if (change.kind == Change::kUnmapping) {
      unmapped_ranges_.pop_back();
    } else {
      pages_[page] = {change.content,
                      change.kind == Change::kFirstWrite ? State::kLoaded : State::kDeferred};
    }
  }
}

void VersionedMemory::mark_contents() {
  for (uint64_t page : seen_pages_) store_.mark_content(pages_[page].content);
}

}  // namespace heddle::runtime
