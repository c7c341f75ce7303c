#include "runtime/host/machine/native/native_machine.h"

#include <sys/mman.h>

#include <algorithm>
#include <csignal>

#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/machine/native/segment.h"
#include "runtime/host/machine/native/system_call_policy.h"

namespace heddle::runtime {

const SegmentResult& NativeMachine::run_segment(ThreadId thread, const Context& context,
                                                Word reply) {
  return run_code(thread, context, reply, context.rip);
}

SegmentResult& NativeMachine::run_code(ThreadId thread, const Context& context, Word reply,
                                       uint64_t code) {
  running_thread_ = thread;
  if (watched_alias_change_count_ != get_aliases().get_change_count()) watch_aliases();
  result_ = execute_segment(thread, context, reply, code, collector_);
  if (has_created_thread()) collector_.retain_masks();
  if (!get_aliases().empty()) {
    result_.accesses = canonical_accesses_ = get_aliases().to_canonical(result_.accesses);
  }
  if (result_.request.header.service == Service::kSystemCall) handle_system_call();
  update_protections();
  if (!get_aliases().empty()) make_request_canonical();
  return result_;
}

void NativeMachine::watch_aliases() {
  watched_alias_change_count_ = get_aliases().get_change_count();
  const GranuleSet& watched = get_attached_scheduler().get_detector().get_watched_granules();
  for (const auto& [page, granules] : watched.get_granules_by_page()) {
    for (const uint64_t address : get_aliases().list_aliases(page * kPageSize)) {
      page_tracker->statuses[address / kPageSize].is_watched = true;
    }
  }
}

void NativeMachine::make_request_canonical() {
  Request& request = result_.request;
  RequestHeader& header = request.header;
  constexpr std::array kServicesWithObject{Service::kNone, Service::kAcquire, Service::kRelease,
                                           Service::kReportChange, Service::kIgnoreRange};
  objects_[running_thread_] = {};
  // The guest repeats a request that a signal has interrupted.
  if (std::ranges::count(kServicesWithObject, header.service) == 0 ||
      (header.atomic_flags & kCanonicalAddressFlag) != 0) {
    return;
  }
  header.atomic_flags |= kCanonicalAddressFlag;
  objects_[running_thread_] = {get_aliases().to_canonical(request.object), request.object};
  request.object = objects_[running_thread_].canonical;
  if (header.service == Service::kNone && header.operation == OperationKind::kConditionResume) {
    request.value = get_aliases().to_canonical(static_cast<uint64_t>(request.value));
  }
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
  const auto reply = static_cast<uint64_t>(value);
  const uint64_t size = align_up(call.arguments[call.number == SYS_mremap ? 2 : 1], kPageSize);
  result.request = {{.service = Service::kReturnValue}, 0, reply};
  if (value >= 0 && call.number == SYS_munmap) {
    result.request = {{.service = Service::kReleaseAddresses}, call.arguments[0], reply, size};
  } else if (value >= 0 && (call.number == SYS_mmap || call.number == SYS_mremap)) {
    result.request = {{.service = Service::kAcquireAddresses}, reply, reply, size};
  }
  result.has_shared_write = true;  // To the kernel's state.
}

void NativeMachine::handle_system_call() {
  const SystemCall call = *to_pointer<SystemCall>(result_.request.object);
  if (process_pages_.emulate_protection_call(call)) {
    fallback_reason_ = "a change of memory mappings";
    return set_system_call_result(call, 0, result_);
  }
  SystemCallResult result = execute_system_call(call);
  if (result.refusal == nullptr && result.value >= 0 && !update_aliases(call, result.value)) {
    result.refusal = "unmapping more than 8 TiB of pages that have several mappings";
  }
  if (result.refusal == nullptr && result.value >= 0)
    process_pages_.get_mappings().record_system_call(call, result.value);
  if (result.fallback_reason != nullptr) fallback_reason_ = result.fallback_reason;
  can_fork_ &= !result.prevents_fork;
  set_system_call_result(call, result.value, result_);
  if (result.refusal != nullptr) {
    result_.request = {{.service = Service::kRefuse}, to_address(result.refusal)};
  }
}

bool NativeMachine::update_aliases(const SystemCall& call, uint64_t result) {
  const auto make_range = [](uint64_t address, uint64_t size) {
    return AddressRange{address, address + align_up(size, kPageSize)};
  };
  const auto& [address, size, new_size, flags, descriptor, offset] = call.arguments;
  PageAliases& aliases = get_aliases();
  switch (call.number) {
    case SYS_munmap:
      return aliases.remove_mapping(make_range(address, size));
    case SYS_mmap:  // The kernel model maps a real file only to replace pages by equal ones.
      return (flags & MAP_ANONYMOUS) == 0 || aliases.remove_mapping(make_range(result, size));
    case SYS_mremap:
      if (result == address) return true;
      if (!aliases.remove_mapping(make_range(result, new_size))) return false;
      // With a size of 0, the call makes a second mapping of shared anonymous memory.
      if (size == 0 || aliases.is_shared(address)) {
        aliases.copy_mapping(make_range(address, new_size), result);
      }
      return aliases.remove_mapping(make_range(address, size));
    default:
      return true;
  }
}

bool NativeMachine::access_canonical_address(uint64_t address, auto access) {
  const PageAliases& aliases = get_aliases();
  if (aliases.empty()) return access(address);
  // An operation needs the permissions of the mapping that its thread has used.
  const ObjectAddresses& object = objects_[running_thread_];
  if (address == object.canonical) return access(object.original);
  return (aliases.to_canonical(address) == address && access(address)) ||
         std::ranges::any_of(aliases.list_aliases(address), access);
}

bool NativeMachine::read_word(uint64_t address, uint32_t size, Word& value) {
  value = 0;
  return kGuestMemory.contains(address) && access_canonical_address(address, [&](uint64_t source) {
           return heddle_copy_or_fail(&value, to_pointer(source), size);
         });
}

bool NativeMachine::write_word(const WordWrite& write) {
  return access_canonical_address(write.address, [&](uint64_t destination) {
    return heddle_copy_or_fail(to_pointer(destination), &write.value, write.size);
  });
}

void NativeMachine::prepare_thread(ThreadId thread) {
  if (thread == mapped_thread_count_) map_thread_area(mapped_thread_count_++);
}

}  // namespace heddle::runtime
