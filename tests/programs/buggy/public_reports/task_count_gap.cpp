// A pool is idle if no task is queued or running. A worker lowers the first count before it raises
// the second, so the pool appears idle in between. The fix swaps the two updates.
// Report: https://github.com/TheHPXProject/hpx/pull/3242
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include <atomic>
#include <cassert>
#include <chrono>
#include <deque>
#include <functional>
#include <future>
#include <iostream>
#include <mutex>
#include <semaphore>
#include <string>
#include <thread>

class TaskPool {
 public:
  ~TaskPool() {
    available_.release();
    worker_.join();
  }

  std::future<long> submit_task(std::function<long()> function) {
    std::packaged_task<long()> task(std::move(function));
    auto result = task.get_future();
    ++queued_count_;
    {
      const std::scoped_lock lock(mutex_);
      tasks_.push_back(std::move(task));
    }
    available_.release();
    return result;
  }

  void wait_until_idle() const {
    while (queued_count_ != 0 || running_count_ != 0) std::this_thread::yield();
  }

 private:
  void run_tasks() {
    pthread_setname_np(pthread_self(), "pool-worker");
    while (true) {
      available_.acquire();
      std::unique_lock lock(mutex_);
      if (tasks_.empty()) return;
      auto task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
#ifdef FIXED
      ++running_count_;
      --queued_count_;
#else
      --queued_count_;
      ++running_count_;
#endif
      task();
      --running_count_;
    }
  }

  std::mutex mutex_;
  std::deque<std::packaged_task<long()>> tasks_;
  std::counting_semaphore<> available_{0};
  std::atomic<int> queued_count_ = 0;
  std::atomic<int> running_count_ = 0;
  std::thread worker_{&TaskPool::run_tasks, this};
};

int main() {
  TaskPool pool;
  auto valid = pool.submit_task([] { return std::stol("8080"); });
  auto invalid = pool.submit_task([] { return std::stol("http"); });
  pool.wait_until_idle();
  assert(invalid.wait_for(std::chrono::seconds(0)) == std::future_status::ready);
  assert(valid.get() == 8080);
  try {
    invalid.get();
    return 1;
  } catch (const std::invalid_argument& error) {
    std::cerr << "rejected: " << error.what() << '\n';
  }
}
