// A thread without the lock uses its own snapshot, and never reads the shared value. The test has
// no race. Build it with HEDDLE_CXX=clang++. -DFIXED selects the value instead of the reference.
#include <thread>

struct Log {
  long commit_index = 0;

  [[gnu::noinline]] long get_visible_index(bool is_leader, long snapshot_index) const {
#ifdef FIXED
    if (is_leader) return commit_index;
    return snapshot_index;
#else
    const long& index = is_leader ? commit_index : snapshot_index;
    return index;
#endif
  }
};

int main(int argument_count, char** /*arguments*/) {
  Log log;
  std::thread leader([&] { ++log.commit_index; });
  const long index = log.get_visible_index(argument_count > 1, 0);
  leader.join();
  return static_cast<int>(index);
}
