// The worker signals completion before its last write, and main then destroys the arena.
// CONTROL uses a vector instead of the arena.
#include <atomic>
#include <memory_resource>
#include <thread>
#include <vector>
std::atomic<bool> is_done;
int main() {
  std::thread worker;
  {
#ifdef CONTROL
    std::vector<int> storage(16);
    int* record = storage.data();
#else
    std::pmr::monotonic_buffer_resource arena;
    int* record = static_cast<int*>(arena.allocate(64));
#endif
    worker = std::thread([record] {
#ifdef FIXED
      *record = 1;
      is_done = true;
#else
      is_done = true;
      *record = 1;
#endif
    });
    while (!is_done) {
    }
  }
  worker.join();
}
