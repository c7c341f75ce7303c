// The polling loop copies a stored exception. The worker omits the store to is_done.
#include <atomic>
#include <exception>
#include <mutex>
#include <thread>
struct Status {
  std::exception_ptr last_error;
  bool is_done = false;
};
static std::mutex mutex;
static Status status;
static Status get_status() {
  std::lock_guard guard(mutex);
  return status;
}
int main() {
  std::thread worker([] {
    {
      std::lock_guard guard(mutex);
      status.last_error = std::make_exception_ptr(1);
    }
#ifdef FIXED
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    std::lock_guard guard(mutex);
    status.is_done = true;
#endif
  });
  while (!get_status().is_done) std::this_thread::yield();
  worker.join();
}
