// Tells whether a loop of clock readings can be bounded by anything but the time.
//
// The probe compares the thread's registers and stack over two intervals of equally many readings.
// The first starts with a long reading, and the second has only short ones. So a word that
// follows the time changes far more in the first, whereas a counter changes as much in both.
#pragma once

#include <vector>

#include "runtime/host/model/machine.h"

namespace heddle::runtime {

// The state lasts for one step.
class CounterProbe {
 public:
  // The number of readings per interval. Most iterations have a number that divides it.
  static constexpr int64_t kIntervalReadingCount = 12;

  // `thread` makes the reading `index` of the intervals at `context`. Returns true once it is
  // certain that the loop has no counter.
  bool add_reading(Machine& machine, ThreadId thread, const Context& context, int64_t index);
  // A counter may be in shared memory.
  void record_shared_write() { may_have_counter_ = true; }

 private:
  using Words = std::vector<uint32_t>;

  static bool read_words(Machine& machine, ThreadId thread, const Context& context, Words& words);

  std::array<Words, 3> snapshots_;
  uint64_t rip_ = 0;
  bool may_have_counter_ = true;
};

}  // namespace heddle::runtime
