#include "runtime/host/model/process_memory.h"

#include "runtime/host/model/machine.h"
#include "runtime/host/support/line.h"

namespace heddle::runtime {
namespace {

RangeList unite_ranges(RangeList ranges, RangeSpan others) {
  ranges.insert(ranges.end(), others.begin(), others.end());
  return merge_ranges(std::move(ranges));
}

uint64_t find_different_lines(const uint8_t* left, const uint8_t* right, uint64_t lines) {
  uint64_t different_lines = 0;
  for_each_bit(lines, [&](uint64_t line) {
    if (!has_equal_bytes(left + line * kLineSize, right + line * kLineSize, kAllBits))
      different_lines |= uint64_t{1} << line;
  });
  return different_lines;
}

bool is_in_thread_slots(const ThreadSet& threads, uint64_t address) {
  return std::ranges::any_of(
      std::array{kThreadAreas, kHeaps, kLibcHeaps, kHugePageHeaps, kAnonymousMappings},
      [&](const ThreadRegion& region) {
        return region.get_range().contains(address) &&
               threads.contains(region.get_slot_index(address));
      });
}

}  // namespace

void ProcessMemory::add_inherited_range(AddressRange range, bool is_shared) {
  (is_shared ? listed_shared_ranges_ : listed_private_ranges_)
      .push_back({range.begin & -kPageSize, align_up(range.end, kPageSize)});
}

void ProcessMemory::copy_process(ProcessId child, ThreadId area) {
  SwitchableMemory& memory = machine_.get_switchable_memory();
  const RealRanges real = memory.list_real_ranges();
  const RangeList excluded =
      unite_ranges(unite_ranges(std::exchange(listed_shared_ranges_, {}), real.shared_ranges),
                   real.unusable_ranges);
  const RangeList inherited = subtract_ranges(
      unite_ranges(std::exchange(listed_private_ranges_, {}), real.private_ranges), excluded);
  processes_.start_process(child, area, inherited);
  processes_.fill_view(heddle_process_view);
  heddle_process_view.page_versions = versions_.data();

  memory.remove_protections();
  std::vector<const SwitchedPage*> pages;
  for (const Version& version : versions_[processes_.get_selected()]) pages.push_back(version.page);
  std::ranges::reverse(pages);
  for (const SwitchedPage* page : pages) add_version(child, *page, memory.read_page(page->page));

  memory.track_writes(subtract_ranges(inherited, state_.copied_ranges), *this);
  State& state = undo_log_.modify(state_);
  state.copied_ranges = store_ranges(unite_ranges(inherited, state.copied_ranges), undo_log_);
  state.shared_ranges =
      store_ranges(unite_ranges(real.shared_ranges, state.shared_ranges), undo_log_);
  memory.restore_protections(processes_.get_selected(), child);
}

void ProcessMemory::end_selected_process() {
  const ProcessId process = processes_.get_selected();
  processes_.end_process(process);
  SwitchableMemory& memory = machine_.get_switchable_memory();
  memory.remove_protections();
  // Another process may get its stacks and heaps. So each that has not inherited them gets their
  // last version.
  for (ProcessId other : processes_.get_running_processes()) {
    for (const auto& [page, bytes] : versions_[other]) {
      const uint64_t address = page->page * kPageSize;
      if (is_in_thread_slots(processes_.get_threads(process), address) &&
          !processes_.is_inherited(other, address))
        store_lines(bytes, memory.read_page(page->page), page->written_lines);
    }
  }
  memory.restore_protections(process, process);
  undo_log_.modify(versions_[process]) = {};
}

Inheritance ProcessMemory::find_inheritance(AddressRange range) const {
  if (!find_overlapping_ranges(state_.shared_ranges, range).empty()) return Inheritance::kShared;
  return find_overlapping_ranges(state_.copied_ranges, range).empty() ? Inheritance::kNone
                                                                      : Inheritance::kCopied;
}

void ProcessMemory::record_write(uint64_t page, uint64_t lines) {
  SwitchedPage* switched = pages_.find_value(page);
  if (switched != nullptr && switched->period == state_.period) {
    if ((lines & ~switched->written_lines) != 0) undo_log_.modify(switched->written_lines) |= lines;
    return;
  }
  if (!contains_address(state_.copied_ranges, page * kPageSize)) return;
  const uint8_t* bytes = machine_.get_switchable_memory().read_page(page);
  if (bytes == nullptr) return;
  switched = &(undo_log_.modify(pages_[page]) = {page, lines, state_.period});
  for (ProcessId process : processes_.get_running_processes())
    add_version(process, *switched, bytes);
}

void ProcessMemory::add_version(ProcessId process, const SwitchedPage& page, const uint8_t* bytes) {
  auto* copy = reinterpret_cast<uint8_t*>(
      undo_log_.allocate<std::array<uint64_t, kPageSize / sizeof(uint64_t)>>());
  std::memcpy(copy, bytes, kPageSize);
  versions_[process].push_front(undo_log_, {&page, copy});
}

void ProcessMemory::store_lines(uint8_t* version, const uint8_t* bytes, uint64_t lines) {
  using LineBytes = std::array<uint8_t, kLineSize>;
  const bool is_new = undo_log_.is_new_allocation(version);
  for_each_bit(find_different_lines(version, bytes, lines), [&](uint64_t line) {
    auto& destination = *reinterpret_cast<LineBytes*>(version + line * kLineSize);
    Line::load(bytes + line * kLineSize)
        .store((is_new ? destination : undo_log_.modify(destination)).data());
  });
}

void ProcessMemory::switch_pages(ProcessId next) {
  if (!processes_.get_running_processes().contains(next)) return;
  SwitchableMemory& memory = machine_.get_switchable_memory();
  memory.remove_protections();
  const UndoList<Version>& previous_versions = versions_[processes_.get_selected()];
  auto previous = previous_versions.begin();
  for (const auto& [page, next_bytes] : versions_[next]) {
    const uint8_t* bytes = memory.read_page(page->page);
    if (previous != previous_versions.end()) {
      store_lines((*previous).bytes, bytes, page->written_lines);
      ++previous;
    }
    if (const uint64_t lines = find_different_lines(bytes, next_bytes, page->written_lines))
      memory.write_lines(page->page, next_bytes, lines);
  }
  processes_.set_selected(next);
  memory.restore_protections(next, next);
  end_tracking_if_alone();
}

// Process 0 runs until the schedule ends.
void ProcessMemory::end_tracking_if_alone() {
  if (processes_.is_child_selected() || processes_.get_running_processes().size() > 1) return;
  machine_.get_switchable_memory().end_tracking();
  undo_log_.modify(state_) = {.period = state_.period + 1};
  undo_log_.modify(versions_[0]) = {};
}

}  // namespace heddle::runtime
