// The reference count of an exception object orders all uses before its destructor.
#include <atomic>
#include <cassert>
#include <exception>
#include <thread>
#include <vector>

struct Failure {
  std::vector<int> codes{1};
};
std::atomic<int> counter;

void inspect_failure(std::exception_ptr failure) {
  try {
    std::rethrow_exception(std::move(failure));
  } catch (const Failure& caught) {
    counter.fetch_add(1, std::memory_order_relaxed);
    assert(caught.codes[0] == 1);
  }
}

int main() {
  auto failure = std::make_exception_ptr(Failure());
  std::thread thread(inspect_failure, failure);
  inspect_failure(std::move(failure));
  thread.join();
}
