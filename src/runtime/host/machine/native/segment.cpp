#include "runtime/host/machine/native/segment.h"

#include <algorithm>

#include "runtime/abi/scope_table.h"
#include "runtime/guest/state.h"
#include "runtime/host/machine/native/segment_parts.h"
#include "runtime/host/machine/native/shadow_faults.h"
#include "runtime/host/machine/native/watchdog.h"
#include "runtime/host/machine/native/watched_accesses.h"
#include "runtime/host/model/fused_steps.h"
#include "runtime/host/shadow/strided_marks.h"

namespace heddle::runtime {
namespace {

// In the page before the thread's scope table.
constexpr uint64_t kRegisterAreaSize = 512;
// In the value of Service::kEndPart, for SegmentPartState::continues_computation.
constexpr Word kContinuedComputationFlag = Word{1} << 64;

int64_t get_access_limit() {
  return static_cast<int64_t>(
      std::min<uint64_t>(guest_configuration.settings.max_step_accesses, INT64_MAX));
}

// So that a large segment costs little, only the first few masks of bytes count.
uint64_t hash_accesses(std::span<const PageAccess> accesses) {
  uint64_t hash = 0;
  uint64_t remaining_mask_count = 256;
  for (const PageAccess& access : accesses) {
    hash += combine_hashes(access.page, access.bytes.lines);
    const uint64_t mask_count = std::min(access.bytes.count_masks(), remaining_mask_count);
    for (uint64_t index = 0; index < mask_count; ++index) {
      hash += combine_hashes(access.page * kPageSize + index, access.bytes.masks[index]);
    }
    remaining_mask_count -= mask_count;
  }
  return hash;
}

bool has_few_lines(std::span<const PageAccess> accesses) {
  uint64_t line_count = 0;
  for (const PageAccess& access : accesses) {
    line_count += access.page_count * std::popcount(access.bytes.lines);
    if (line_count > kMaxFusedLineCount) return false;
  }
  return true;
}

void prepare_control_block(ThreadId thread, const Context& context, Word reply) {
  ControlBlock& block = get_control_block();
  block.context = context;
  block.helper_context.tls_source_thread = context.tls_source_thread;
  block.helper_context.inherited_area = context.inherited_area;
  block.access_budget = get_access_limit();
  const bool is_later_part = context.rip == to_address(heddle_begin_part);
  block.parts = {.initial_budget = block.access_budget,
                 .budget_at_allocator_call = block.access_budget,
                 .register_area = get_scope_table(thread).begin - kRegisterAreaSize,
                 .is_divisible = is_later_part,
                 .continues_computation = is_later_part && reply >= kContinuedComputationFlag};
  block.thread_pointer =
      get_descriptor_address(get_thread_area(thread, context), context.tls_source_thread);
  block.heap_activity = {};
}

void run_guest_code(ThreadId thread, Word reply, uint64_t code) {
  ControlBlock& block = get_control_block();
  asm volatile("wrfsbase %0" : : "r"(block.thread_pointer));
  ++block.search_epoch;
  clear_reported_accesses();
  reset_watchdog();
  heddle_enter_guest(code, reply);
  // After a fault, the marks may include iterations that have not run.
  if (strided_marker != nullptr && strided_marker->is_active()) strided_marker->finish_loop();
  if (take_skipped_shadow_test() && block.request.header.service != Service::kCrash) {
    block.request = {{.service = Service::kNeedsReplay}, to_address("an invalid address")};
  }
  defer_access_budget(INT64_MAX);
  if (block.request.header.service == Service::kEndPart &&
      (block.parts.continues_computation || has_run_long_without_allocator())) {
    block.request.value |= kContinuedComputationFlag;
  }
  record_segment_end();
  // libc's functions need a thread descriptor, and a rollback may erase any but main's.
  if (thread != 0) asm volatile("wrfsbase %0" : : "r"(guest_configuration.main_thread));
}

}  // namespace

SegmentResult execute_segment(ThreadId thread, const Context& context, Word reply, uint64_t code,
                              AccessCollector& collector, bool is_divided) {
  prepare_control_block(thread, context, reply);
  if (is_divided) defer_access_budget(kPartAccessCount);
  run_guest_code(thread, reply, code);
  return collect_segment(thread, collector);
}

void run_short_segment(ThreadId thread, const Context& context, Word reply, uint64_t code,
                       uint32_t max_access_count) {
  prepare_control_block(thread, context, reply);
  get_control_block().parts.is_divisible = true;
  defer_access_budget(max_access_count);
  run_guest_code(thread, reply, code);
}

SegmentResult collect_segment(ThreadId thread, AccessCollector& collector) {
  const ControlBlock& block = get_control_block();
  collector.collect_marks(get_stack_range(thread, block.context));
  return {.context = block.context,
          .request = block.request,
          .accesses = collector.get_accesses(),
          .has_shared_write = collector.has_shared_write(),
          .is_divisible = is_segment_divisible(),
          .has_few_accesses = has_few_lines(collector.get_accesses()),
          .heap_activity = block.heap_activity,
          .access_count = count_segment_accesses(),
          .access_hash = hash_accesses(collector.get_accesses())};
}

uint64_t count_segment_accesses() { return get_access_limit() - get_control_block().access_budget; }

Context get_helper_caller() {
  Context context = get_control_block().helper_context;
  context.rip = *to_pointer<uint64_t>(context.rsp);
  context.rsp += sizeof(uint64_t);
  return context;
}

extern "C" void heddle_on_access_limit(uint64_t return_address) {
  report_access_limit(return_address - 1);
}

}  // namespace heddle::runtime
