#include "runtime/host/scheduler/heap_scan.h"

#include <algorithm>
#include <utility>

namespace heddle::runtime {

void HeapScan::visit_pointers(AddressRange range, auto visit) {
  constexpr AddressRange kAllHeaps{kHeaps.begin, kHugePageHeaps.get_range().end};
  std::array<uint64_t, kPageSize / sizeof(uint64_t)> words;
  range.end &= -sizeof(uint64_t);
  for (uint64_t begin = align_up(range.begin, sizeof(uint64_t)), end = 0; begin < range.end;
       begin = end) {
    end = std::min(range.end, align_up(begin + 1, kPageSize));
    if (!kGuestMemory.contains(begin)) return;
    if (machine_.get_protection(begin / kPageSize) > PageProtection::kReadOnly) continue;
    machine_.load_memory({begin, end});
    if (!heddle_copy_or_fail(words.data(), to_pointer(begin), end - begin)) continue;
    for (uint64_t index = 0; index < (end - begin) / sizeof(uint64_t); ++index) {
      if (kAllHeaps.contains(words[index]) &&
          !visit(begin + index * sizeof(uint64_t), words[index]))
        return;
    }
  }
}

// `new Type[0]` returns the end of a block that holds only the element count, if Type has a
// destructor.
std::optional<HeapBlock> HeapScan::find_empty_array(uint64_t pointer) {
  const AddressRange count{pointer - sizeof(uint64_t), pointer};
  const std::optional<HeapBlock> block = index_.find_block(count.begin);
  return block && block->bytes == count && read_witness(count.begin) == 0 ? block : std::nullopt;
}

// Returns whether `pointer` leads to a block that was not reached yet.
bool HeapScan::mark_block(uint64_t pointer) {
  std::optional<HeapBlock> block = index_.find_block(pointer);
  if (!block) block = find_empty_array(pointer);
  if (!block || !reached_blocks_.insert(block->bytes.begin).second) return false;
  --missing_count_;
  read_witness(block->descriptor_address);
  pending_ranges_.push_back(block->bytes);
  return true;
}

void HeapScan::scan_pending_ranges() {
  while (!pending_ranges_.empty() && !has_reached_all_blocks()) {
    const AddressRange range = pending_ranges_.back();
    pending_ranges_.pop_back();
    visit_pointers(range, [&](uint64_t address, uint64_t value) {
      if (mark_block(value)) witnesses_.push_back({address, value});
      return !has_reached_all_blocks();
    });
  }
}

void HeapScan::add_root_range(AddressRange range) {
  pending_ranges_.push_back(range);
  scan_pending_ranges();
}

void HeapScan::add_root_pointer(uint64_t pointer) {
  if (!has_reached_all_blocks() && mark_block(pointer)) scan_pending_ranges();
}

uint64_t HeapScan::read_witness(uint64_t address) {
  machine_.load_memory({address, address + sizeof(uint64_t)});
  return witnesses_.emplace_back(WitnessWord{address, *to_pointer<uint64_t>(address)}).value;
}

std::vector<HeapBlock> HeapScan::list_unreached_blocks() {
  std::vector<HeapBlock> blocks = index_.list_blocks();
  std::erase_if(
      blocks, [&](const HeapBlock& block) { return reached_blocks_.contains(block.bytes.begin); });
  return blocks;
}

// A block that the first pass selects is reachable from no earlier one, so the second pass, in the
// reverse order, keeps one block of each cycle or single block that no other leads to.
std::vector<HeapBlock> HeapScan::select_direct_leaks(const std::vector<HeapBlock>& blocks) {
  const auto reachable_blocks = reached_blocks_;
  const int64_t leaked_count = missing_count_;
  std::vector<HeapBlock> leaks = blocks;
  for (int pass = 0; pass < 2; ++pass) {
    reached_blocks_ = reachable_blocks;
    missing_count_ = leaked_count;
    pending_ranges_.clear();
    for (const HeapBlock& block : std::exchange(leaks, {})) {
      if (!mark_block(block.bytes.begin)) continue;
      leaks.push_back(block);
      scan_pending_ranges();
    }
    std::ranges::reverse(leaks);
  }
  return leaks;
}

}  // namespace heddle::runtime
