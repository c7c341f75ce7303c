#include "runtime/server/schedule_runner.h"

namespace heddle::runtime {

// Fresh processes are the only technique so far.
std::unique_ptr<ScheduleRunner> create_memoizing_runner(const Context& start) {
  return create_replay_runner(start);
}

}  // namespace heddle::runtime
