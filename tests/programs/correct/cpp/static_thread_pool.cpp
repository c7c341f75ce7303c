// A static destructor drains and joins a thread pool.
// bound: 1
#include <cassert>
#include <condition_variable>
#include <mutex>
#include <queue>
#include <thread>

class ThreadPool {
 public:
  ThreadPool() {
    for (auto& thread : threads_) thread = std::thread([this] { run_tasks(); });
  }

  ~ThreadPool() {
    {
      std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    condition_.notify_all();
    for (auto& thread : threads_) thread.join();
    assert(sum_ == 3);
  }

  void submit_task(int value) {
    std::lock_guard lock(mutex_);
    tasks_.push(value);
    condition_.notify_one();
  }

 private:
  void run_tasks() {
    for (;;) {
      std::unique_lock lock(mutex_);
      condition_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
      if (tasks_.empty()) return;
      sum_ += tasks_.front();
      tasks_.pop();
    }
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::queue<int> tasks_;
  bool is_stopping_ = false;
  int sum_ = 0;
  std::thread threads_[2];
};

ThreadPool pool;

int main() {
  pool.submit_task(1);
  pool.submit_task(2);
}
