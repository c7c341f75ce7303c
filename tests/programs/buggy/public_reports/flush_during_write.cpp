// An asynchronous logger's flush returns when the queue is empty, although the writer thread may
// still hold the last batch. The fix waits for the count of written messages.
// Report: https://github.com/openjdk/jdk/pull/3135
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include <atomic>
#include <cassert>
#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <iomanip>
#include <mutex>
#include <sstream>
#include <thread>
#include <vector>

class AsyncLogger {
 public:
  explicit AsyncLogger(const std::filesystem::path& path)
      : file_(path), writer_([this](const std::stop_token& token) { write_batches(token); }) {}

  void log_message(const std::string& text) {
    const auto now = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
    std::tm local_time{};
    std::ostringstream line;
    line << std::put_time(localtime_r(&now, &local_time), "%F %T") << " ["
         << std::this_thread::get_id() << "] " << text;
    const std::scoped_lock lock(mutex_);
    queue_.push_back(line.str());
    ++queued_count_;
    not_empty_.notify_one();
  }

  void flush_messages() {
    while (!is_flushed()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }

 private:
  bool is_flushed() {
    const std::scoped_lock lock(mutex_);
#ifdef FIXED
    return written_count_.load(std::memory_order_acquire) == queued_count_;
#else
    return queue_.empty();
#endif
  }

  void write_batches(const std::stop_token& token) {
    while (true) {
      std::vector<std::string> batch;
      {
        std::unique_lock lock(mutex_);
        if (!not_empty_.wait(lock, token, [this] { return !queue_.empty(); })) return;
        batch.swap(queue_);
      }
      for (const auto& line : batch) file_ << line << '\n';
      file_.flush();
      written_count_.fetch_add(batch.size(), std::memory_order_release);
    }
  }

  std::ofstream file_;
  std::mutex mutex_;
  std::condition_variable_any not_empty_;
  std::vector<std::string> queue_;
  size_t queued_count_ = 0;
  std::atomic<size_t> written_count_ = 0;
  std::jthread writer_;
};

int main() {
  const auto directory = std::filesystem::temp_directory_path() / "logger_test";
  std::filesystem::create_directories(directory);
  {
    AsyncLogger logger(directory / "server.log");
    logger.log_message("listening");
    logger.log_message("stopping");
    logger.flush_messages();
    std::ifstream file(directory / "server.log");
    int line_count = 0;
    for (std::string line; std::getline(file, line);) ++line_count;
    assert(line_count == 2);
  }
  std::filesystem::remove_all(directory);
}
