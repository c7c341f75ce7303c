#include "runtime/host/machine/tape/tape_store.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kEventsPerSlot = 8;
constexpr uint64_t kMinTapeCount = 4;
constexpr int kTagShift = 48;

}  // namespace

TapeStore::TapeStore(uint64_t max_bytes)
    : capacity_(max_bytes / (sizeof(TapeEvent) + sizeof(Slot) / kEventsPerSlot)),
      slot_count_(std::bit_floor(capacity_ / kEventsPerSlot)),
      events_(reinterpret_cast<TapeEvent*>(reserve_growing_memory(capacity_ * sizeof(TapeEvent)))),
      slots_(reinterpret_cast<Slot*>(reserve_huge_page_memory(slot_count_ * sizeof(Slot)))) {}

std::optional<uint64_t> TapeStore::add_tape(TapeSpan events, std::span<const Key> keys) {
  const uint64_t size = events.size() + 1;
  if (size > capacity_ / kMinTapeCount) return std::nullopt;
  if (end_offset_ % capacity_ + size > capacity_)
    end_offset_ += capacity_ - end_offset_ % capacity_;
  const uint64_t offset = end_offset_;
  end_offset_ += size;
  *std::ranges::copy(events, events_ + offset % capacity_).out = {TapeEvent::kEnd, 0, 0};
  const auto is_overwritten = [&](OffsetRange tape) {
    return tape.begin + capacity_ < end_offset_;
  };
  if (!tapes_.empty() && is_overwritten(tapes_[tapes_.size() / 4])) {
    std::erase_if(tapes_, is_overwritten);
  }
  tapes_.push_back({offset, end_offset_});
  for (const auto [hash, index] : keys) {
    slots_[hash & (slot_count_ - 1)] = std::bit_cast<Slot>(
        (hash >> kTagShift << kTagShift) | (offset + index) % (uint64_t{1} << kTagShift));
  }
  return offset;
}

std::optional<TapeStore::Position> TapeStore::find_position(uint64_t hash,
                                                            const TapeEvent& event) const {
  const Slot slot = slots_[hash & (slot_count_ - 1)];
  if (slot.tag != hash >> kTagShift) return std::nullopt;
  const auto tape = std::ranges::upper_bound(tapes_, uint64_t{slot.offset}, {}, &OffsetRange::end);
  if (tape == tapes_.end() || !tape->contains(slot.offset) ||
      tape->begin + capacity_ < end_offset_) {
    return std::nullopt;
  }
  const TapeEvent* begin = events_ + tape->begin % capacity_;
  const Position position{begin, begin + (slot.offset - tape->begin), begin + tape->size() - 1,
                          tape->begin};
  return *position.event == event ? std::optional(position) : std::nullopt;
}

bool TapeStore::is_old(const Position& position) const {
  const uint64_t distance =
      (position.begin - events_ + capacity_ - end_offset_ % capacity_) % capacity_;
  return distance < capacity_ / 4;
}

}  // namespace heddle::runtime
