#include "runtime/host/machine/native/shadow_faults.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace heddle::runtime {
namespace {

struct ShadowTest {
  AddressRange code;
  uint64_t continuation;
};

std::vector<ShadowTest>* shadow_tests = nullptr;
bool has_skipped_test = false;

}  // namespace

void add_shadow_test(AddressRange code, uint64_t continuation) {
  if (shadow_tests == nullptr) shadow_tests = new std::vector<ShadowTest>;
  shadow_tests->push_back({code, continuation});
}

bool skip_shadow_test(uint64_t& instruction) {
  if (shadow_tests == nullptr || !kCodeCache.contains(instruction)) return false;
  const auto test = std::ranges::find_if(
      *shadow_tests, [&](const ShadowTest& test) { return test.code.contains(instruction); });
  if (test == shadow_tests->end()) return false;
  instruction = test->continuation;
  return has_skipped_test = true;
}

bool take_skipped_shadow_test() { return std::exchange(has_skipped_test, false); }

}  // namespace heddle::runtime
