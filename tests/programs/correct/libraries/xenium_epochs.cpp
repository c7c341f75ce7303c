// xenium's Harris-Michael set with epoch-based reclamation: one of two erasures succeeds.
// results: 0 1
#include <cassert>
#include <thread>
#include <xenium/harris_michael_list_based_set.hpp>
#include <xenium/reclamation/generic_epoch_based.hpp>

#include "test_result.h"

using Reclaimer = xenium::policy::reclaimer<xenium::reclamation::epoch_based<>>;

int main() {
  xenium::harris_michael_list_based_set<int, Reclaimer> set;
  set.emplace(1);
  bool is_erased_by_child = false;
  std::thread thread([&] { is_erased_by_child = set.erase(1); });
  const bool is_erased_by_main = set.erase(1);
  thread.join();
  assert(is_erased_by_child != is_erased_by_main && !set.contains(1));
  return report_result(is_erased_by_main);
}
