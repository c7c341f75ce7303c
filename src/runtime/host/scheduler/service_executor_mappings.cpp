// The services by which the kernel model reports what a call does to mapped memory.

#include "runtime/host/model/atomic_cells.h"
#include "runtime/host/scheduler/service_executor.h"

namespace heddle::runtime {

void ServiceExecutor::execute_mapping_service(ThreadId thread) {
  const Request& request = state_.threads[thread].request;
  const Context& context = state_.threads[thread].context;
  const Service service = request.header.service;
  const AddressRange addresses{request.object,
                               request.object + static_cast<uint64_t>(request.value)};
  PageAliases& aliases = state_.sync.machine.get_aliases();
  if (service == Service::kAliasPages || service == Service::kDiscardPages)
    state_.processes.change_mapping(addresses, MappingChange::kFree);
  if (service == Service::kAliasPages) {
    return aliases.add_mapping(addresses, static_cast<uint64_t>(request.operand >> 64),
                               static_cast<uint64_t>(request.operand),
                               std::bind_front(&ServiceExecutor::move_pending_objects, this));
  }
  if (service == Service::kDiscardPages) state_.processes.release_claims({&addresses, 1});
  const bool is_write = request.operand != 0 || service == Service::kDiscardPages;
  const auto check_access = [&](AddressRange part) {
    if (state_.is_detecting && service == Service::kDiscardPages) {
      state_.detector.add_heap_event(state_.get_accessor(thread), AccessKind::kWrite, part,
                                     context);
    } else if (state_.is_detecting) {
      state_.detector.add_kernel_access(state_.get_accessor(thread), is_write, part, context);
    }
  };
  aliases.for_each_canonical_part(addresses, [&](AddressRange part) {
    if (is_write) state_.spins.record_kernel_write(thread, part);
    if (service != Service::kAccessMapping) return;
    check_access(part);
    is_write ? state_.sync.kernel_stores.add_store(thread, part)
             : acquire_atomic_cells(state_.sync, thread, part);
  });
  if (service != Service::kAccessMapping) aliases.for_each_own_part(addresses, check_access);
}

// Memory that was writable keeps its canonical address, so only loads and futex calls can move.
void ServiceExecutor::move_pending_objects(AddressRange old_addresses, uint64_t distance) {
  for (ThreadId thread : state_.sync.unfinished_threads) {
    if (thread == state_.get_running_thread()) continue;
    state_.spins.interrupt_spin(thread);
    if (!old_addresses.contains(state_.threads[thread].request.object)) continue;
    SuspendedThread& suspended = state_.undo_log.modify(state_.threads[thread]);
    SyncObject& object = state_.sync.get_object(suspended.request.object += distance);
    state_.undo_log.set_membership(object.waiters, thread,
                                   suspended.object->waiters.contains(thread));
    state_.undo_log.erase_thread(std::exchange(suspended.object, &object)->waiters, thread);
  }
}

}  // namespace heddle::runtime
