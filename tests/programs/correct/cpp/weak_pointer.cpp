// The reference counts of std::shared_ptr are steps: lock() succeeds or finds the object expired.
// results: 0 7
#include <memory>

#include "test_result.h"
#include "test_threads.h"

std::shared_ptr<int> owner = std::make_shared<int>(7);
std::weak_ptr<int> observer = owner;
int observed;

void reset_owner() { owner.reset(); }

void read_value() {
  if (const auto pointer = observer.lock()) observed = *pointer;
  observer.reset();
}

int main() {
  RUN_THREADS(reset_owner, read_value);
  return report_result(observed);
}
