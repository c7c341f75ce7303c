// The program's pointers that the kernel holds and will return, such as the data of an epoll event.
// They are roots of the leak check, which does not scan the rest of the kernel model's memory.
#pragma once

#include "runtime/abi/heap_block.h"
#include "runtime/guest/kernel/core/kernel_thread.h"

namespace heddle::runtime {

// An element of the list at KernelThread::last_pointer_root. It is never unlinked.
struct PointerRoot {
  uint64_t pointer;  // 0 once it is released.
  // Unless `queue_head` is null, the pointer is in a queue that the program reads without a call.
  // It is released once the head has passed `queue_index`.
  const uint32_t* queue_head;
  uint64_t queue_index;
  const PointerRoot* previous;
};

// Returns null unless `pointer` is a heap address.
inline PointerRoot* add_pointer_root(uint64_t pointer, const uint32_t* queue_head = nullptr,
                                     uint64_t queue_index = 0) {
  if (!is_heap_address(pointer)) return nullptr;
  PointerRoot*& last = get_kernel_thread().last_pointer_root;
  return last = create_object<PointerRoot>(pointer, queue_head, queue_index, last);
}

class HeldPointer {
 public:
  // Replaces the previous pointer. `pointer` may be any value.
  void hold(uint64_t pointer) {
    if (root_ == nullptr) {
      root_ = add_pointer_root(pointer);
    } else {
      root_->pointer = pointer;
    }
  }
  void release() { hold(0); }

 private:
  PointerRoot* root_ = nullptr;
};

}  // namespace heddle::runtime
