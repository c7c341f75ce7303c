// The services by which the kernel model reports what a call does to mapped memory.

#include "runtime/host/model/atomic_cells.h"
#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

void Scheduler::execute_mapping_service(ThreadId thread) {
  const Request& request = threads_[thread].request;
  const Context& context = threads_[thread].context;
  const Service service = request.header.service;
  const AddressRange addresses{request.object,
                               request.object + static_cast<uint64_t>(request.value)};
  PageAliases& aliases = sync_.machine.get_aliases();
  if (service == Service::kAliasPages) {
    return aliases.add_mapping(addresses, static_cast<uint64_t>(request.operand >> 64),
                               static_cast<uint64_t>(request.operand),
                               std::bind_front(&Scheduler::move_pending_objects, this));
  }
  const bool is_write = request.operand != 0 || service == Service::kDiscardPages;
  const auto check_access = [&](AddressRange part) {
    if (is_detecting_ && service == Service::kDiscardPages) {
      detector_.add_heap_event(get_accessor(thread), AccessKind::kWrite, part, context);
    } else if (is_detecting_) {
      detector_.add_kernel_access(get_accessor(thread), is_write, part, context);
    }
  };
  aliases.for_each_canonical_part(addresses, [&](AddressRange part) {
    if (is_write) spins_.note_kernel_write(thread, part);
    if (service != Service::kAccessMapping) return;
    check_access(part);
    is_write ? sync_.kernel_stores.add_store(thread, part)
             : acquire_atomic_cells(sync_, thread, part);
  });
  if (service != Service::kAccessMapping) aliases.for_each_own_part(addresses, check_access);
}

// Memory that was writable keeps its canonical address, so only loads and futex calls can move.
void Scheduler::move_pending_objects(AddressRange old_addresses, uint64_t distance) {
  for (ThreadId thread : sync_.unfinished_threads) {
    if (thread == progress_.previous_thread) continue;
    spins_.interrupt_spin(thread);
    if (!old_addresses.contains(threads_[thread].request.object)) continue;
    SuspendedThread& suspended = undo_log_.modify(threads_[thread]);
    SyncObject& object = sync_.get_object(suspended.request.object += distance);
    undo_log_.set_membership(object.waiters, thread, suspended.object->waiters.contains(thread));
    undo_log_.erase_thread(std::exchange(suspended.object, &object)->waiters, thread);
  }
}

}  // namespace heddle::runtime
