// The producer of a ring buffer advances an atomic index and notifies without taking the mutex, so
// the notification can fall between the consumer's check and its wait. The fix takes the mutex.
// One stale read of the index after the last notification has the same effect.
// Report: https://github.com/yuzu-emu/yuzu/pull/9971
// outcomes: pass deadlock
// minimum_preemptions: 1
#include <array>
#include <atomic>
#include <cassert>
#include <condition_variable>
#include <iostream>
#include <map>
#include <memory>
#include <mutex>
#include <numeric>
#include <string>
#include <thread>
#include <variant>
#include <vector>

struct Upload {
  std::string name;
  std::unique_ptr<std::vector<float>> vertices;
};
using Command = std::variant<std::monostate, Upload>;  // std::monostate stops the consumer.

class CommandQueue {
 public:
  void push_command(Command command) {
    const size_t index = write_index_.load(std::memory_order_relaxed);
    slots_.at(index) = std::move(command);
    write_index_.store(index + 1, std::memory_order_release);
#ifdef FIXED
    const std::scoped_lock lock(mutex_);
#endif
    not_empty_.notify_one();
  }

  Command pop_command() {
    std::unique_lock lock(mutex_);
    not_empty_.wait(lock,
                    [&] { return write_index_.load(std::memory_order_acquire) > read_index_; });
    return std::move(slots_.at(read_index_++));
  }

 private:
  std::array<Command, 4> slots_;
  std::atomic<size_t> write_index_ = 0;
  size_t read_index_ = 0;
  std::mutex mutex_;
  std::condition_variable not_empty_;
};

int main() {
  CommandQueue queue;
  std::map<std::string, double> checksums;
  std::thread renderer([&] {
    for (Command command = queue.pop_command(); command.index() != 0;
         command = queue.pop_command()) {
      const auto& [name, vertices] = std::get<Upload>(command);
      checksums[name] = std::accumulate(vertices->begin(), vertices->end(), 0.0);
      std::cout << "uploaded " << name << ": " << checksums[name] << std::endl;
    }
  });
  for (const char* name : {"terrain", "water"}) {
    auto vertices = std::make_unique<std::vector<float>>(1'000);
    std::iota(vertices->begin(), vertices->end(), 1.0F);
    std::cout << "submitting " << name << std::endl;
    queue.push_command(Upload{name, std::move(vertices)});
  }
  queue.push_command({});
  renderer.join();
  assert(checksums.size() == 2 && checksums["water"] == 500'500.0);
}
