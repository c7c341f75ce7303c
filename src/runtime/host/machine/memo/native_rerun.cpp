#include "runtime/host/machine/memo/native_rerun.h"

#include <utility>

#include "runtime/host/machine/native/segment.h"
#include "runtime/host/machine/native/timestamp_counter.h"

namespace heddle::runtime {
namespace {

void prepare_memory(const SegmentEntry& entry, VersionedMemory& memory) {
  entry.inputs.for_each_page([&](uint64_t page, uint64_t /*lines*/) { memory.load_page(page); });
  entry.outputs.for_each_page([&](uint64_t page, uint64_t lines) {
    for_each_bit(lines,
                 [&](uint64_t line) { memory.log_line(page * kPageSize + line * kLineSize); });
  });
  // At a fault, translated code may not yet have stored the return address of the last callback.
  if (is_fault(entry.result.request)) {
    memory.log_line((entry.result.context.rsp - sizeof(uint64_t)) & -kLineSize);
  }
}

bool has_same_ending(const SegmentResult& native, const SegmentResult& translated) {
  if (native.request.header.service != translated.request.header.service) return false;
  if (!is_fault(translated.request)) return native.context == translated.context;
  // Translated code accesses the shadow of an invalid address first.
  const auto distance = static_cast<uint64_t>(native.request.operand - translated.request.operand);
  return native.context.rsp == translated.context.rsp &&
         native.request.value == translated.request.value &&
         (native.request.value != SIGSEGV || distance == 0 || distance == kShadowDistance);
}

}  // namespace

SegmentResult rerun_native_code(const SegmentEntry& entry, const GranuleSet& watched,
                                VersionedMemory& memory, AccessCollector& collector) {
  const auto set_pages_watched = [&](bool is_watched) {
    for (const auto& [page, granules] : watched.get_granules_by_page()) {
      page_tracker->statuses[page].is_watched = is_watched;
    }
  };
  prepare_memory(entry, memory);
  const SegmentKey& key = entry.key;
  const auto prepare_page = std::exchange(page_tracker->prepare_page, nullptr);
  set_pages_watched(true);
  const TimestampCounterTrap trap;
  const SegmentResult result =
      execute_segment(key.thread, key.context, key.reply, key.context.rip, collector);
  set_pages_watched(false);
  page_tracker->prepare_page = prepare_page;
  if (!has_same_ending(result, entry.result)) {
    exit_with_error("native and translated code end a segment differently");
  }
  return result;
}

}  // namespace heddle::runtime
