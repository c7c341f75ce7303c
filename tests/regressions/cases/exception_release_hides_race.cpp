// The worker writes failed_index after it has published its error, so main's read is a data race.
#include <atomic>
#include <cassert>
#include <exception>
#include <stdexcept>
#include <thread>

static std::exception_ptr error;
static std::atomic<bool> has_failed;
int failed_index;

int main() {
  std::thread worker([] {
    try {
      throw std::runtime_error("append failed");
    } catch (...) {
      error = std::current_exception();
#ifdef FIXED
      failed_index = 7;
#endif
      has_failed = true;
#ifndef FIXED
      failed_index = 7;
#endif
    }
  });
  while (!has_failed) {
  }
#ifndef CONTROL
  try {
    std::rethrow_exception(error);
  } catch (const std::runtime_error&) {
  }
#endif
  assert(failed_index == 7);
  worker.join();
}
