#pragma once

#include <algorithm>
#include <new>
#include <span>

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

  // These two free all objects. The first keeps the pages for the next ones.
  void reuse_memory() { used_.end = used_.begin; }
  void clear() {
    discard_memory(used_);
    reuse_memory();
  }

 private:
  const uint64_t begin_ = to_address(reserve_growing_memory(64 * kGibibyte));
  AddressRange used_{begin_, begin_};
};

}  // namespace heddle::runtime
