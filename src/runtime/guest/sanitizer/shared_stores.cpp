#include "runtime/guest/sanitizer/shared_stores.h"

#include <algorithm>
#include <span>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/kernel_process.h"

namespace heddle::runtime {
namespace {

// Only these first stores of each thread and site are steps, since a loop may fill megabytes.
constexpr uint16_t kLeadingStepCount = 16;
// Afterwards, one in this many is. So an endless loop lets the thread run that will kill it.
constexpr uint16_t kStepPeriod = 4096;

AddressRange get_enclosing_range(AddressRange range, AddressRange other) {
  if (range.size() == 0) return other;
  return {std::min(range.begin, other.begin), std::max(range.end, other.end)};
}

}  // namespace

constinit SharedMappings shared_mappings{};

void record_shared_mapping(AddressRange addresses) {
  call_service(Service::kRecordSharedMapping);
  if (!guest_configuration.has_store_steps) return;
  auto& [extent, ranges, range_count] = shared_mappings;
  extent = get_enclosing_range(extent, addresses);
  if (range_count < ranges.size()) ++range_count;
  ranges[range_count - 1] = get_enclosing_range(ranges[range_count - 1], addresses);
}

bool count_shared_store(uint64_t address, uint64_t site) {
  // The end of process 0 is that of the schedule.
  if (get_current_process() == 0 ||
      std::ranges::none_of(std::span(shared_mappings.ranges).first(shared_mappings.range_count),
                           [&](AddressRange range) { return range.contains(address); })) {
    return false;
  }
  // Sites whose addresses collide share a count.
  auto& counts = get_guest_thread().shared_store_counts;
  uint16_t& count = counts[site % counts.size()];
  if (++count <= kLeadingStepCount) return true;
  if (count == kLeadingStepCount + 1) report_restriction(kKillRestriction);
  if (count <= kLeadingStepCount + kStepPeriod) return false;
  count = kLeadingStepCount + 1;
  return true;
}

void request_store_step(const void* address) {
  heddle_call_host(
      {.operation = OperationKind::kAtomicStore, .order = runtime_api::kPlainRangeOrder},
      to_address(address), 0, 0);
}

}  // namespace heddle::runtime
