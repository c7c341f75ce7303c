#include "base/system_event_loop.h"

#include <chrono>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "base/subprocess.h"

namespace heddle {
namespace {

using SteadyClock = std::chrono::steady_clock;

template <typename Clock>
int64_t get_clock_time_ms() {
  return std::chrono::floor<std::chrono::milliseconds>(Clock::now().time_since_epoch()).count();
}

}  // namespace

struct SystemEventLoop::State {
  std::mutex mutex;
  std::condition_variable task_posted;
  std::multimap<SteadyClock::time_point, Task> tasks;

  std::condition_variable blocking_task_posted;
  std::deque<std::pair<Task, Task>> blocking_tasks;
  std::vector<std::thread> threads;
  size_t idle_thread_count = 0;
  bool is_stopping = false;

  std::random_device random_device;

  Task wait_for_task() {
    std::unique_lock lock(mutex);
    task_posted.wait(lock, [&] { return !tasks.empty(); });
    while (tasks.begin()->first > SteadyClock::now()) {
      task_posted.wait_until(lock, tasks.begin()->first);
    }
    return std::move(tasks.extract(tasks.begin()).mapped());
  }

  void run_pool_thread() {
    std::unique_lock lock(mutex);
    while (true) {
      blocking_task_posted.wait(lock, [&] { return is_stopping || !blocking_tasks.empty(); });
      if (is_stopping) return;
      auto task = std::move(blocking_tasks.front());
      blocking_tasks.pop_front();
      --idle_thread_count;
      lock.unlock();
      task.first();
      lock.lock();
      ++idle_thread_count;
      // Both closures move to the loop, so that their captures are destroyed there.
      tasks.emplace(SteadyClock::now(), [task = std::move(task)] { task.second(); });
      task_posted.notify_one();
    }
  }
};

SystemEventLoop::SystemEventLoop() : state_(std::make_unique<State>()) {}

SystemEventLoop::~SystemEventLoop() {
  {
    const std::lock_guard lock(state_->mutex);
    state_->is_stopping = true;
  }
  state_->blocking_task_posted.notify_all();
  for (std::thread& thread : state_->threads) thread.join();
}

int64_t SystemEventLoop::get_monotonic_time_ms() const { return get_clock_time_ms<SteadyClock>(); }

int64_t SystemEventLoop::get_unix_time_ms() const {
  return get_clock_time_ms<std::chrono::system_clock>();
}

uint64_t SystemEventLoop::generate_random_number() {
  return std::uniform_int_distribution<uint64_t>()(state_->random_device);
}

uint32_t SystemEventLoop::get_core_count() const { return get_available_core_count(); }

void SystemEventLoop::post_task(int64_t delay_ms, Task task) {
  std::unique_lock lock(state_->mutex);
  state_->tasks.emplace(SteadyClock::now() + std::chrono::milliseconds(delay_ms), std::move(task));
  lock.unlock();
  state_->task_posted.notify_one();
}

void SystemEventLoop::run_blocking_task(Task work, Task on_done) {
  std::unique_lock lock(state_->mutex);
  state_->blocking_tasks.emplace_back(std::move(work), std::move(on_done));
  if (state_->blocking_tasks.size() > state_->idle_thread_count &&
      state_->threads.size() < kMaxBlockingThreadCount) {
    state_->threads.emplace_back([state = state_.get()] { state->run_pool_thread(); });
    ++state_->idle_thread_count;
  }
  lock.unlock();
  state_->blocking_task_posted.notify_one();
}

void SystemEventLoop::run_until(const std::function<bool()>& is_done) {
  while (!is_done()) state_->wait_for_task()();
}

}  // namespace heddle
