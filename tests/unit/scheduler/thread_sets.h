#pragma once

#include <initializer_list>

#include "search/schedule/thread_set.h"

namespace heddle {

inline ThreadSet make_set(std::initializer_list<ThreadId> threads) {
  ThreadSet set;
  for (const ThreadId thread : threads) set.insert(thread);
  return set;
}

}  // namespace heddle
