// Snapshots of host state. Code that changes the state of a schedule saves the old bytes here
// first, so returning to an earlier step costs as much as the changes since then.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "runtime/host/support/system.h"

namespace heddle::runtime {

class UndoLog {
 public:
  struct Position {
    uint8_t* log_top;
    uint8_t* arena_top;
  };

  // Changes made before this call cannot be undone.
  void start_logging() { is_logging_ = true; }
  bool is_logging() const { return is_logging_; }

  // Returns `value` for modification.
  template <typename Type>
  [[gnu::always_inline]] Type& modify(Type& value) {
    static_assert(std::is_trivially_copyable_v<Type> && sizeof value % 8 == 0 &&
                  sizeof value / 8 < kTagCount);
    if (!is_logging_) return value;
    // Values of different sizes at one address have different indexes.
    const uint64_t address = runtime::to_address(&value);
    uint64_t& tag = saved_tags_[((address >> 3 ^ address >> 13) + sizeof value / 8) % kTagCount];
    if (tag != address + tag_offset_) [[unlikely]] {
      tag = address + tag_offset_;
      save_bytes<sizeof value>(reinterpret_cast<uint8_t*>(&value));
    }
    return value;
  }

  // These save only the word of `set` that changes, if any.
  void set_membership(ThreadSet& set, ThreadId thread, bool is_member) {
    if (set.contains(thread) != is_member) {
      modify(set.words[thread / 64]) ^= uint64_t{1} << (thread % 64);
    }
  }
  void insert_thread(ThreadSet& set, ThreadId thread) { set_membership(set, thread, true); }
  void erase_thread(ThreadSet& set, ThreadId thread) { set_membership(set, thread, false); }

  // Returns uninitialized memory that is freed by a rollback to an earlier position.
  template <typename Type>
  Type* allocate(uint64_t count = 1) {
    static_assert(sizeof(Type) % 8 == 0 && alignof(Type) <= 8);
    auto* memory = reinterpret_cast<Type*>(position_.arena_top);
    position_.arena_top += count * sizeof(Type);
    // A long schedule writes megabytes of new lines, and reads most of them back at once.
    for (uint64_t offset = 0; offset < sizeof(Type); offset += kLineSize) {
      __builtin_prefetch(position_.arena_top + kPrefetchDistance + offset, 1);
    }
    return memory;
  }

  // Whether every rollback frees `memory`, a result of allocate, so that its changes need no entry.
  bool is_new_allocation(const void* memory) const { return memory >= marked_arena_top_; }

  // Changes whenever a position is marked or restored.
  uint64_t get_mark_count() const { return mark_count_; }

  // Returns a target for roll_back.
  Position mark_position() {
    forget_saved_values();
    return position_;
  }

  void roll_back(Position target) {
    for (uint8_t* top = position_.log_top; top != target.log_top;) {
      Trailer trailer;
      std::memcpy(&trailer, top - sizeof trailer, sizeof trailer);
      top -= sizeof trailer;
      top -= trailer.size;
      // Most values have one or two words.
      std::memcpy(trailer.address, top, 8);
      std::memcpy(trailer.address + trailer.size - 8, top + trailer.size - 8, 8);
      for (uint64_t offset = 8; offset + 16 <= trailer.size; offset += 16) {
        std::memcpy(trailer.address + offset, top + offset, 16);
      }
    }
    position_ = target;
    forget_saved_values();
  }

 private:
  struct Trailer {
    uint8_t* address;
    uint64_t size;
  };

  static constexpr uint64_t kPrefetchDistance = 1024;
  static constexpr uint64_t kTagCount = 1024;
  static constexpr int kAddressBitCount = 47;

  template <uint64_t kSize>
  [[gnu::noinline]] void save_bytes(uint8_t* bytes) {
    const Trailer trailer{bytes, kSize};
    uint8_t* const top = position_.log_top;
    std::memcpy(top, bytes, kSize);
    std::memcpy(top + kSize, &trailer, sizeof trailer);
    position_.log_top = top + kSize + sizeof trailer;
  }

  void forget_saved_values() {
    marked_arena_top_ = position_.arena_top;
    ++mark_count_;
    tag_offset_ += uint64_t{1} << kAddressBitCount;
    if (tag_offset_ == 0) saved_tags_ = {};
  }

  Position position_{reserve_host_memory(64 * kGibibyte), reserve_host_memory(64 * kGibibyte)};
  const void* marked_arena_top_ = position_.arena_top;
  bool is_logging_ = false;
  uint64_t mark_count_ = 0;
  // Some of the values that were saved since the last marked position, which need no second copy.
  // A tag is the value's address plus tag_offset_.
  uint64_t tag_offset_ = 0;
  std::array<uint64_t, kTagCount> saved_tags_{};
};

}  // namespace heddle::runtime
