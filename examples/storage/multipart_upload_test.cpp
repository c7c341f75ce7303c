// A client uploads the parts of an object through a thread pool. The store rejects parts that were
// corrupted in transit, the client retries them, and the assembled object must equal the original.
#include <condition_variable>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <queue>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include "storage/rows.h"

using namespace storage;

class ThreadPool {
 public:
  explicit ThreadPool(size_t thread_count) {
    while (threads_.size() < thread_count) threads_.emplace_back([this] { run_tasks(); });
  }

  ~ThreadPool() {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    has_task_.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }

  std::future<void> submit_task(std::function<void()> function) {
    std::packaged_task<void()> task(std::move(function));
    std::future<void> result = task.get_future();
    {
      const std::lock_guard lock(mutex_);
      tasks_.push(std::move(task));
    }
    has_task_.notify_one();
    return result;
  }

 private:
  void run_tasks() {
    while (true) {
      std::unique_lock lock(mutex_);
      has_task_.wait(lock, [&] { return is_stopping_ || !tasks_.empty(); });
      if (tasks_.empty()) return;
      std::packaged_task<void()> task = std::move(tasks_.front());
      tasks_.pop();
      lock.unlock();
      task();
    }
  }

  std::mutex mutex_;
  std::condition_variable has_task_;
  std::queue<std::packaged_task<void()>> tasks_;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

struct ChecksumError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class MultipartUpload {
 public:
  void put_part(size_t index, std::string data, uint32_t expected_checksum) {
    if (compute_checksum(data) != expected_checksum) {
      throw ChecksumError("part " + std::to_string(index) + ": checksum mismatch; upload it again");
    }
    const std::lock_guard lock(mutex_);
    parts_[index] = std::move(data);
  }

  std::string assemble_object() {
    const std::lock_guard lock(mutex_);
    std::string object;
    for (const auto& [index, data] : parts_) object += data;
    return object;
  }

 private:
  std::mutex mutex_;
  std::map<size_t, std::string> parts_;
};

int main(int argc, char** argv) {
  size_t worker_count = 2;
  size_t part_count = 3;
  size_t part_kib = 1;
  size_t corruption_interval = 3;
  parse_options(argc, argv,
                {{"--workers", &worker_count},
                 {"--parts", &part_count},
                 {"--part-kib", &part_kib},
                 {"--corruption-interval", &corruption_interval}});

  const size_t part_size = part_kib * 1024;
  const std::string object = generate_value(0, part_count * part_size);
  MultipartUpload upload;
  ThreadPool pool(worker_count);
  const auto upload_part = [&](size_t index, bool is_corrupted) {
    return pool.submit_task([&, index, is_corrupted] {
      std::string data = object.substr(index * part_size, part_size);
      const uint32_t checksum = compute_checksum(data);
      if (is_corrupted) data[index % part_size] ^= 1;
      upload.put_part(index, std::move(data), checksum);
    });
  };

  std::vector<std::future<void>> results;
  for (size_t index = 0; index < part_count; ++index) {
    results.push_back(upload_part(index, (index + 1) % corruption_interval == 0));
  }
  std::vector<std::future<void>> retries;
  for (size_t index = 0; index < part_count; ++index) {
    try {
      results[index].get();
    } catch (const ChecksumError&) {
      retries.push_back(upload_part(index, false));
    }
  }
  for (std::future<void>& retry : retries) retry.get();
  assert(retries.size() == part_count / corruption_interval);
  assert(upload.assemble_object() == object);
}
