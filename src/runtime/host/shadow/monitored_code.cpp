#include "runtime/host/shadow/monitored_code.h"

#include <algorithm>

#include "runtime/host/shadow/marks.h"
#include "runtime/host/support/modules.h"

namespace heddle::runtime {
namespace {

// Sorted. An address is monitored if an odd number of these are at or below it.
std::vector<uint64_t>* monitored_boundaries = nullptr;

uint8_t select_marks(uint64_t address, uint8_t machine_marks, uint8_t checked_mark) {
  if (monitor_marking == MonitorMarking::kOff) return machine_marks;
  const std::vector<uint64_t>& boundaries = *monitored_boundaries;
  const bool is_monitored =
      (std::ranges::upper_bound(boundaries, address) - boundaries.begin()) % 2 != 0;
  if (monitor_marking == MonitorMarking::kExclusive) return is_monitored ? machine_marks : 0;
  return is_monitored ? machine_marks | checked_mark : machine_marks;
}

}  // namespace

MonitorMarking monitor_marking = MonitorMarking::kOff;

void monitor_code(std::span<const runtime_api::MonitoredModule> modules, MonitorMarking marking) {
  monitor_marking = marking;
  monitored_boundaries = new std::vector<uint64_t>;
  const std::vector<runtime_api::Module> loaded_modules = list_modules();
  for (const runtime_api::MonitoredModule& module : modules) {
    const auto loaded = std::ranges::find(loaded_modules, module.name, get_module_name);
    if (loaded == loaded_modules.end()) exit_with_error("a monitored library is not loaded");
    for (const uint64_t boundary : module.boundaries) {
      monitored_boundaries->push_back(loaded->load_bias +
                                      std::min(boundary, loaded->end_address - loaded->load_bias));
    }
  }
  std::sort(monitored_boundaries->begin(), monitored_boundaries->end());
}

uint8_t get_read_marks(uint64_t address) { return select_marks(address, kTouched, kCheckedRead); }

uint8_t get_write_marks(uint64_t address) {
  return select_marks(address, kTouched | kWritten, kCheckedWrite);
}

}  // namespace heddle::runtime
