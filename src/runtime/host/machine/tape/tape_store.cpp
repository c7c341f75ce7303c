#include "runtime/host/machine/tape/tape_store.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kEventsPerSlot = 8;
constexpr uint64_t kBytesPerEvent = sizeof(TapeEvent) + sizeof(uint64_t) / kEventsPerSlot;
constexpr uint64_t kMinTapeCount = 4;
constexpr uint64_t kMinPreferredTapeCount = 16;
// A small store gets an index for this many events, as far as it may grow.
constexpr uint64_t kMinIndexedEventCount = 1 << 17;
constexpr int kTagShift = 48;

}  // namespace

TapeStore::TapeStore(uint64_t max_bytes)
    : max_capacity_(max_bytes / kBytesPerEvent),
      events_(
          reinterpret_cast<TapeEvent*>(reserve_growing_memory(max_capacity_ * sizeof(TapeEvent)))),
      slots_(reinterpret_cast<Slot*>(
          reserve_growing_memory(max_capacity_ / kEventsPerSlot * sizeof(Slot)))) {}

std::optional<uint64_t> TapeStore::add_tape(TapeSpan events,
                                            std::span<const SegmentContext> contexts,
                                            uint64_t preferred_bytes) {
  const uint64_t size = events.size() + 1;
  if (size > max_capacity_ / kMinTapeCount) return std::nullopt;
  const uint64_t capacity =
      std::max({preferred_bytes / kBytesPerEvent, kMinPreferredTapeCount * size, used_count_});
  const uint64_t index = allocate_events(size, std::min(capacity, max_capacity_));
  *std::ranges::copy(events, events_ + index).out = {TapeEvent::kEnd, 0, 0};
  const uint64_t offset = end_offset_;
  tapes_.push_back({{offset, end_offset_ += size}, index});
  grow_index();
  for (const SegmentContext& context : contexts) {
    for (const uint64_t key : context.get_keys()) {
      slots_[key & (slot_count_ - 1)] = std::bit_cast<Slot>(
          (key >> kTagShift << kTagShift) | (offset + context.index) % (uint64_t{1} << kTagShift));
    }
  }
  return offset;
}

uint64_t TapeStore::allocate_events(uint64_t size, uint64_t capacity) {
  const auto drop_tapes = [&](uint64_t end_index) {
    const AddressRange indexes{next_index_, end_index};
    while (!get_tapes().empty() && indexes.contains(get_tapes().front().index)) ++dropped_count_;
  };
  if (next_index_ + size > capacity) {
    drop_tapes(max_capacity_);
    tapes_.erase(tapes_.begin(), tapes_.begin() + std::exchange(dropped_count_, 0));
    next_index_ = 0;
  }
  drop_tapes(next_index_ + size);
  used_count_ = std::max(used_count_, next_index_ + size);
  return std::exchange(next_index_, next_index_ + size);
}

// Both halves of a doubled index have all its keys.
void TapeStore::grow_index() {
  const uint64_t event_count =
      std::min(std::max(2 * used_count_, kMinIndexedEventCount), max_capacity_);
  for (; 2 * slot_count_ * kEventsPerSlot <= event_count; slot_count_ *= 2) {
    std::copy_n(slots_, slot_count_, slots_ + slot_count_);
  }
}

std::optional<TapeStore::Position> TapeStore::find_position(uint64_t hash,
                                                            const TapeEvent& event) const {
  const Slot slot = slots_[hash & (slot_count_ - 1)];
  if (slot.tag != hash >> kTagShift) return std::nullopt;
  const std::span<const Tape> tapes = get_tapes();
  const auto tape = std::ranges::upper_bound(tapes, uint64_t{slot.offset}, {},
                                             [](const Tape& other) { return other.offsets.end; });
  if (tape == tapes.end() || !tape->offsets.contains(slot.offset)) return std::nullopt;
  const TapeEvent* begin = events_ + tape->index;
  const Position position{begin, begin + (slot.offset - tape->offsets.begin),
                          begin + tape->offsets.size() - 1, tape->offsets.begin};
  return *position.event == event ? std::optional(position) : std::nullopt;
}

bool TapeStore::is_old(const Position& position) const {
  const uint64_t first_offset = get_tapes().front().offsets.begin;
  return first_offset != 0 && position.tape_id - first_offset < (end_offset_ - first_offset) / 4;
}

}  // namespace heddle::runtime
