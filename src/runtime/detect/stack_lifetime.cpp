#include "runtime/detect/stack_lifetime.h"

#include <algorithm>

#include "runtime/support/unwinder.h"

namespace heddle::runtime {

bool is_on_original_stack(ThreadId thread, const Context& context) {
  return std::ranges::count(unwind_stack(context).stack_pointers, get_stack_range(thread).end) != 0;
}

}  // namespace heddle::runtime
