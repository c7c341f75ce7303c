#include "runtime/host/model/mixed_size_history.h"

namespace heddle::runtime {
namespace {

// A loop may change the access size in each iteration. So once a schedule has copied
// kCopiedStoreBudget stores, each change copies only kMinCopiedStoreLimit.
constexpr uint64_t kCopiedStoreBudget = 16'384;
constexpr uint64_t kMinCopiedStoreLimit = 8;

// A position in the history of one cell.
struct CellCursor {
  // Returns the cell's bytes in `store`, at their offset in the merged range.
  Word get_bytes() const {
    return store->value.get_word() >> (8 * store_offset) << (8 * offset) & mask;
  }
  bool is_at_store() const {
    return store != nullptr && store->step != runtime_api::Deviation::kNoStep;
  }

  const SyncObject* cell;
  Store* store;           // Null if the cell has no history.
  uint64_t store_offset;  // Of the cell within the value of `store`.
  uint64_t offset;        // Of the cell within the merged range.
  Word mask;
};

CellCursor create_cursor(const SyncObject& cell, uint64_t address, uint64_t offset, Word value) {
  CellCursor cursor{&cell, cell.history.newest, address + offset - cell.history.get_address(),
                    offset, ~Word{0} >> (8 * (sizeof(Word) - cell.cell.size)) << (8 * offset)};
  // The value of a large object is a hash, and other bytes in memory come from a plain write.
  if (cursor.store != nullptr &&
      (cursor.store->value.large_bytes != nullptr || cursor.get_bytes() != (value & cursor.mask))) {
    cursor.store = nullptr;
  }
  return cursor;
}

// Returns null if all `cursors` are at the initial value.
Store* find_latest_store(std::span<const CellCursor> cursors) {
  // A store at which one history is cut must not be passed in the others.
  const auto get_rank = [](const Store& store) {
    return std::pair(store.step, store.older == nullptr);
  };
  Store* latest = nullptr;
  for (const CellCursor& cursor : cursors) {
    if (cursor.is_at_store() &&
        (latest == nullptr || get_rank(*cursor.store) > get_rank(*latest))) {
      latest = cursor.store;
    }
  }
  return latest;
}

// Returns a store with the value and the clock that a load reads at `cursors`.
Store combine_cells(SyncState& sync, std::span<const CellCursor> cursors, Word value) {
  // The undo log keeps the address of a clock that changes, so it cannot be a local variable.
  VectorClock& clock = *sync.undo_log.allocate<VectorClock>() = {};
  for (const CellCursor& cursor : cursors) {
    const bool has_history = cursor.store != nullptr;
    sync.happens_before.merge_clock(clock, has_history ? cursor.store->clock : cursor.cell->clock);
    if (has_history) value = (value & ~cursor.mask) | cursor.get_bytes();
  }
  return {.value = AtomicValue(value), .clock = clock};
}

}  // namespace

Store* merge_cell_histories(SyncState& sync, std::span<SyncObject* const> cells, uint64_t address,
                            Word value) {
  std::array<CellCursor, sizeof(Word)> buffer{};
  const std::span cursors(buffer.data(), cells.size());
  for (size_t index = 0, offset = 0; index < cells.size(); offset += cells[index++]->cell.size) {
    cursors[index] = create_cursor(*cells[index], address, offset, value);
  }
  Store* latest = find_latest_store(cursors);
  if (latest == nullptr) return nullptr;
  // The copies do not keep the positions that the total order needs.
  sync.visibility.freeze_total_order(sync.deviations.get_step());

  Store* const initial = sync.undo_log.allocate<Store>();
  Store* newest = nullptr;
  Store** link = &newest;
  uint64_t& count = sync.undo_log.modify(sync.copied_store_count);
  const uint64_t max_count = std::max(kCopiedStoreBudget, count + kMinCopiedStoreLimit);
  for (; count < max_count && latest != nullptr && latest->older != nullptr;
       ++count, latest = find_latest_store(cursors)) {
    Store& copy = *sync.undo_log.allocate<Store>() = combine_cells(sync, cursors, value);
    copy.older = initial;
    copy.sequence_head = initial;
    copy.original = &latest->get_original();
    copy.thread = latest->thread;
    copy.time = latest->time;
    copy.step = latest->step;
    copy.fenced_write = latest->fenced_write;
    *std::exchange(link, &copy.older) = &copy;
    for (CellCursor& cursor : cursors) {
      if (cursor.is_at_store() && &cursor.store->get_original() == copy.original) {
        cursor.store = cursor.store->older;
      }
    }
  }
  // If `initial` has a step, a later merge ends there too, and combines it with no older store.
  *initial = combine_cells(sync, cursors, value);
  initial->sequence_head = initial;
  if (latest != nullptr) initial->step = latest->step;
  return newest;
}

}  // namespace heddle::runtime
