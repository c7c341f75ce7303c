// Each request arms a timeout, does its work and cancels the timeout, and all events are logged.
// A request must either complete or time out, never both, and no timer may fire early.
#include <chrono>
#include <condition_variable>
#include <ctime>
#include <functional>
#include <future>
#include <iomanip>
#include <iostream>
#include <map>
#include <mutex>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

#include "storage/rows.h"

using namespace storage;
using Clock = std::chrono::steady_clock;

class Logger {
 public:
  template <typename... Fields>
  void write_line(const char* level, const Fields&... fields) {
    const auto now = std::chrono::system_clock::now();
    const std::time_t seconds = std::chrono::system_clock::to_time_t(now);
    std::tm calendar_time;
    gmtime_r(&seconds, &calendar_time);
    std::ostringstream line;
    line << std::put_time(&calendar_time, "%FT%T.") << std::setfill('0') << std::setw(6)
         << now.time_since_epoch() / std::chrono::microseconds(1) % 1'000'000 << "Z " << level
         << " [" << std::this_thread::get_id() << "] ";
    (line << ... << fields) << '\n';
    const std::lock_guard lock(mutex_);
    std::clog << line.str();
    ++line_count_;
  }

  size_t get_line_count() {
    const std::lock_guard lock(mutex_);
    return line_count_;
  }

 private:
  std::mutex mutex_;
  size_t line_count_ = 0;
};

class TimerQueue {
 public:
  using TimerId = std::pair<Clock::time_point, size_t>;

  TimerQueue() : thread_([this] { run_timers(); }) {}

  ~TimerQueue() {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    has_changed_.notify_one();
    thread_.join();
  }

  TimerId add_timer(Clock::time_point deadline, std::function<void()> callback) {
    const std::lock_guard lock(mutex_);
    const TimerId id{deadline, next_sequence_++};
    timers_.emplace(id, std::move(callback));
    if (timers_.begin()->first == id) has_changed_.notify_one();
    return id;
  }

  // Returns false if the callback has run or is about to run.
  bool cancel_timer(const TimerId& id) {
    const std::lock_guard lock(mutex_);
    return timers_.erase(id) == 1;
  }

 private:
  void run_timers() {
    std::unique_lock lock(mutex_);
    while (!is_stopping_) {
      if (timers_.empty()) {
        has_changed_.wait(lock);
      } else if (const auto deadline = timers_.begin()->first.first; Clock::now() < deadline) {
        has_changed_.wait_until(lock, deadline);
      } else {
        const auto timer = timers_.extract(timers_.begin());
        lock.unlock();
        timer.mapped()();
        lock.lock();
      }
    }
  }

  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::map<TimerId, std::function<void()>> timers_;
  size_t next_sequence_ = 0;
  bool is_stopping_ = false;
  std::thread thread_;
};

struct Request {
  bool is_completed = false;
  bool is_timed_out = false;
};

int main(int argc, char** argv) {
  size_t client_count = 2;
  size_t request_count = 2;
  size_t request_row_count = 10;
  size_t value_size = 100;
  size_t timeout_ms = 20;
  parse_options(argc, argv,
                {{"--clients", &client_count},
                 {"--requests", &request_count},
                 {"--request-rows", &request_row_count},
                 {"--value-bytes", &value_size},
                 {"--timeout-ms", &timeout_ms}});
  const std::chrono::milliseconds timeout(timeout_ms);

  Logger logger;
  std::vector<Request> requests(request_count);
  std::promise<void> last_timer_fired;
  TimerQueue timers;
  run_threads(client_count, [&](size_t client) {
    for (size_t id = client; id < request_count; id += client_count) {
      const auto start_time = Clock::now();
      const auto timer = timers.add_timer(start_time + timeout, [&, id, start_time] {
        assert(Clock::now() - start_time >= timeout);
        requests[id].is_timed_out = true;
        logger.write_line("WARN", "request ", id, " timed out after ", timeout_ms, " ms");
      });
      const std::vector<Row> rows = generate_rows(id, request_row_count, value_size);
      const std::string response = encode_rows(rows);
      assert(decode_rows(response) == rows);
      if (!timers.cancel_timer(timer)) continue;
      requests[id].is_completed = true;
      const std::chrono::duration<double, std::milli> latency = Clock::now() - start_time;
      logger.write_line("INFO", "request ", id, " returned ", response.size(),
                        " bytes with checksum ", compute_checksum(response), " in ",
                        latency.count(), " ms");
    }
  });

  // Timers fire in deadline order, so all other callbacks have returned when this one runs.
  const std::future<void> last_timer = last_timer_fired.get_future();
  timers.add_timer(Clock::now() + timeout, [&] { last_timer_fired.set_value(); });
  last_timer.wait();
  for (const Request& request : requests) assert(request.is_completed != request.is_timed_out);
  assert(logger.get_line_count() == request_count);
}
