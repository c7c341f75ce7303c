// A future from std::async is ready or times out, and then delivers its value.
// results: 0 1
#include <cassert>
#include <chrono>
#include <future>
#include <string>

#include "test_result.h"

int main() {
  auto future = std::async(std::launch::async, [] { return std::string(40, 'x'); });
  const auto status = future.wait_for(std::chrono::hours(1));
  assert(future.get() == std::string(40, 'x'));
  return report_result(status == std::future_status::timeout);
}
