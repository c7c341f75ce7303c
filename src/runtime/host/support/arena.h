#pragma once

#include <algorithm>
#include <new>
#include <span>
#include <utility>

#include "runtime/host/support/host_allocator.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {

// Stores objects that need no destructor, in the order of their creation, and frees all at once.
class Arena {
 public:
  // The elements are not initialized.
  template <typename Type>
  Type* allocate_array(size_t count) {
    auto* array = to_pointer<Type>(align_up(used_.end, alignof(Type)));
    used_.end = to_address(array + count);
    __builtin_prefetch(to_pointer(used_.end + kPrefetchDistance), 1);
    return array;
  }

  template <typename Type>
  Type& store_object(const Type& value) {
    return store_array(std::span(&value, 1)).front();
  }

  template <typename Type>
  Type& create_object() {
    return *new (allocate_array<Type>(1)) Type();
  }

  template <typename Type>
  std::span<Type> store_array(std::span<const Type> values) {
    Type* copy = allocate_array<Type>(values.size());
    for (size_t index = 0; index < values.size(); ++index) new (copy + index) Type(values[index]);
    return {copy, values.size()};
  }

  uint64_t get_size_bytes() const { return used_.size(); }

  // With the memory of freed objects.
  uint64_t get_resident_bytes() const { return std::max(used_.end, resident_end_) - begin_; }

  // Frees all objects, and keeps the pages for the next ones.
  void clear() { resident_end_ = std::max(resident_end_, std::exchange(used_.end, used_.begin)); }
  void discard_free_memory() {
    if (resident_end_ > used_.end) discard_memory({used_.end, resident_end_});
    resident_end_ = 0;
  }

 private:
  static constexpr uint64_t kPrefetchDistance = 1024;

  const uint64_t begin_ = to_address(reserve_growing_memory(64 * kGibibyte));
  AddressRange used_{begin_, begin_};
  uint64_t resident_end_ = 0;
};

}  // namespace heddle::runtime
