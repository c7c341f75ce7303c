#include "runtime/host/model/atomic_cells.h"

namespace heddle::runtime {
namespace {

uint64_t& get_cell_mask(SyncState& sync, uint64_t address) {
  return sync.cell_masks[sync.processes.get_key(address) / kLineSize];
}

// Reduces the cell at `address` to `size` bytes. The remainder becomes a cell with the same
// history.
void split_cell(SyncState& sync, uint64_t address, uint8_t size) {
  SyncObject& lower = sync.get_object(address);
  SyncObject& upper = sync.undo_log.modify(sync.get_object(address + size));
  // In reused memory, the object may be a lock by now, which must keep its clock.
  sync.happens_before.merge_clock(upper.clock, lower.clock);
  upper.fenced_write = lower.fenced_write;
  upper.history = lower.history;
  upper.cell = {.size = static_cast<uint8_t>(lower.cell.size - size), .is_overlapped = true};
  sync.undo_log.modify(lower.cell) = {size, lower.cell.max_access_size, true};
}

// Makes `object`, which is at range.begin, the start of a cell. A new cell ends within its line.
void start_cell(SyncState& sync, SyncObject& object, AddressRange range) {
  uint64_t& mask = get_cell_mask(sync, range.begin);
  const uint64_t offset = range.begin % kLineSize;
  const auto unused_size = std::min<uint64_t>(std::countr_zero(mask >> offset), kLineSize - offset);
  if (unused_size != 0) {
    sync.undo_log.modify(object.cell).size = std::min(unused_size, range.size());
    sync.undo_log.modify(mask) |= ~(kAllBits << object.cell.size) << offset;
    return;
  }
  uint64_t lower_address = range.begin - 1;
  while (sync.get_object(lower_address).cell.size == 0) --lower_address;
  split_cell(sync, lower_address, range.begin - lower_address);
}

}  // namespace

std::span<SyncObject*> list_atomic_cells(SyncState& sync, AddressRange range, CellBuffer& buffer) {
  size_t cell_count = 0;
  for (AddressRange rest = range; rest.size() != 0;) {
    SyncObject& object = sync.get_object(rest.begin);
    if (object.cell.size == 0) start_cell(sync, object, rest);
    if (object.cell.size > rest.size()) split_cell(sync, rest.begin, rest.size());
    if (object.cell.size != range.size() && !object.cell.is_overlapped) {
      sync.undo_log.modify(object.cell).is_overlapped = true;
    }
    buffer[cell_count++] = &object;
    rest.begin += object.cell.size;
  }
  if (AtomicCell& first = buffer[0]->cell; first.max_access_size < range.size()) {
    sync.undo_log.modify(first).max_access_size = range.size();
  }
  return {buffer.data(), cell_count};
}

void acquire_atomic_cells(SyncState& sync, ThreadId thread, AddressRange range) {
  for (uint64_t line = range.begin / kLineSize; line * kLineSize < range.end; ++line) {
    const uint64_t* mask =
        sync.cell_masks.find_value(sync.processes.get_key(line * kLineSize) / kLineSize);
    for_each_bit(mask != nullptr ? *mask : 0, [&](uint64_t offset) {
      const uint64_t address = line * kLineSize + offset;
      const SyncObject* object = sync.objects.find_value(sync.processes.get_key(address));
      if (range.contains(address) && object != nullptr && object->cell.size != 0) {
        sync.acquire_clock(thread, object->clock);
      }
    });
  }
}

}  // namespace heddle::runtime
