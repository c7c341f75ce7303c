#include "runtime/host/x86/monitoring_machine.h"

namespace heddle::runtime {

const SegmentResult& MonitoringMachine::run_segment(ThreadId thread, const Context& context,
                                                    Word reply) {
  if (!has_created_thread()) return NativeMachine::run_segment(thread, context, reply);
  SegmentResult& result =
      run_code(thread, context, reply, translator_.get_translation(context.rip));
  const bool is_hang = result.request.header.service == Service::kHang;
  monitored_accesses_.clear();
  for (const PageEffect& effect : get_collector().get_effects()) {
    const uint64_t page = effect.touched.page;
    append_access(monitored_accesses_, {page, AccessKind::kRead, effect.input});
    append_access(monitored_accesses_, {page, AccessKind::kWrite, effect.written});
    has_hung_after_monitored_read_ |= is_hang && effect.input.lines != 0;
    if (get_stack_range(thread, context).contains(page * kPageSize)) continue;
    // A loop with such a write is no spin. If the executors take it for one, the steps differ.
    result.has_shared_write |= effect.written.lines != 0;
  }
  if (!get_aliases().empty()) monitored_accesses_ = get_aliases().to_canonical(monitored_accesses_);
  return result;
}

}  // namespace heddle::runtime
