// xenium's Michael-Scott queue with hazard pointers.
// results: 0 1 2
#include <xenium/michael_scott_queue.hpp>
#include <xenium/reclamation/hazard_pointer.hpp>

#include "queue_test.h"
#include "test_result.h"

using Reclaimer = xenium::policy::reclaimer<xenium::reclamation::hazard_pointer<>>;

int main() {
  xenium::michael_scott_queue<int, Reclaimer> queue;
  return report_result(test_queue(
      [&](int value) {
        queue.push(value);
        return true;
      },
      [&](int& value) { return queue.try_pop(value); }));
}
