// The ring index is reduced after it is published, so one preemption gives index 4 in an array
// of 4. ACCESS selects how the element is used; 0 is the control, whose bug is reported. -DFIXED
// reduces the index before it is used.
#include <atomic>
#include <thread>
#include <utility>

struct Ring {
  long slots[4] = {};
  long overwritten_member = 0;
  std::atomic<int> tail = 3;

  long& get_slot(int index) { return slots[index]; }

  long take_slot() {
    const int raw_index = tail++;
    if (raw_index == 3) tail = 0;
#ifdef FIXED
    const int index = raw_index % 4;
#else
    const int index = raw_index;
#endif
#if ACCESS == 0
    return slots[index] = 1;
#elif ACCESS == 1
    return get_slot(index) = 1;
#else
    return std::exchange(slots[index], 1);
#endif
  }
};

int main() {
  Ring ring;
  std::thread consumer([&] { ring.take_slot(); });
  ring.take_slot();
  consumer.join();
}
