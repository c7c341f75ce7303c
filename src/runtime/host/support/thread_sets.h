#pragma once

#include "search/schedule/thread_set.h"

namespace heddle::runtime {

// Returns the set whose only member is `thread`. ThreadSet::insert and erase store one word, which
// stalls a load of the whole set that follows them; an operator on this set does not.
inline ThreadSet make_singleton(ThreadId thread) {
  using Words [[gnu::vector_size(sizeof(ThreadSet))]] = uint64_t;
  const auto is_selected = Words(Words{0, 1, 2, 3} == uint64_t{thread / 64});
  return std::bit_cast<ThreadSet>(is_selected & uint64_t{1} << thread % 64);
}

}  // namespace heddle::runtime
