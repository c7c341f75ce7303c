#include "runtime/host/machine/native/native_machine.h"

#include <csignal>

#include "runtime/host/machine/native/segment.h"
#include "runtime/host/machine/native/system_call_policy.h"

namespace heddle::runtime {

const SegmentResult& NativeMachine::run_segment(ThreadId thread, const Context& context,
                                                Word reply) {
  return run_code(thread, context, reply, context.rip);
}

SegmentResult& NativeMachine::run_code(ThreadId thread, const Context& context, Word reply,
                                       uint64_t code) {
  result_ = execute_segment(thread, context, reply, code, collector_);
  if (has_created_thread()) collector_.retain_masks();
  if (result_.request.header.service == Service::kSystemCall) handle_system_call();
  update_protections();
  return result_;
}

void NativeMachine::update_protections() {
  Request& request = result_.request;
  enforce_protections(protections_, exempt_pages_, true);
  exempt_pages_ = get_exempt_pages(request);
  enforce_protections(protections_, exempt_pages_, false);
  if (request.header.service == Service::kProtectPages) {
    const auto protection = static_cast<PageProtection>(request.operand);
    protections_.set_value(get_requested_pages(request), protection);
    protect_real_pages(get_requested_pages(request), protection);
  } else if (request.header.service == Service::kCrash && request.value == SIGSEGV &&
             protections_.get_value(request.operand / kPageSize) == PageProtection::kBeyondFile) {
    request.value = SIGBUS;
  }
}

void NativeMachine::set_system_call_result(const SystemCall& call, int64_t value,
                                           SegmentResult& result) {
  // Unmapping happens before mapping, which may reuse the addresses. No guest object is here.
  constexpr uint64_t kAddressSpaceObject = kMaxThreadCount;
  Service service = Service::kReturnValue;
  if (call.number == SYS_munmap) service = Service::kRelease;
  if (call.number == SYS_mmap || call.number == SYS_mremap) service = Service::kAcquire;
  result.request = {{.service = service}, kAddressSpaceObject, static_cast<uint64_t>(value)};
  result.has_shared_write = true;  // To the kernel's state.
}

void NativeMachine::handle_system_call() {
  const SystemCall call = *to_pointer<SystemCall>(result_.request.object);
  const SystemCallResult result = execute_system_call(call);
  if (result.snapshot_obstacle != nullptr) snapshot_obstacle_ = result.snapshot_obstacle;
  set_system_call_result(call, result.value, result_);
  if (result.refusal != nullptr) {
    result_.request = {{.service = Service::kRefuse}, to_address(result.refusal)};
  }
}

bool NativeMachine::read_word(uint64_t address, uint32_t size, Word& value) {
  value = 0;
  return kGuestMemory.contains(address) && heddle_copy_or_fail(&value, to_pointer(address), size);
}

bool NativeMachine::write_word(const WordWrite& write) {
  return heddle_copy_or_fail(to_pointer(write.address), &write.value, write.size);
}

void NativeMachine::prepare_thread(ThreadId thread) {
  if (thread == mapped_thread_count_) map_thread_area(mapped_thread_count_++);
}

}  // namespace heddle::runtime
