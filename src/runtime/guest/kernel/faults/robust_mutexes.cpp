#include "runtime/guest/kernel/faults/robust_mutexes.h"

#include <algorithm>

#include "runtime/guest/heap/mappings.h"
#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/faults/fault_policy.h"
#include "runtime/guest/kernel/files/file_mappings.h"
#include "runtime/guest/kernel/processes/start_image.h"

namespace heddle::runtime {
namespace {

struct StoredMutex {
  FileContent* content;
  uint64_t offset;
  StoredMutex* next;
};

struct alignas(kPageSize) StoredMutexes {
  StoredMutex* first;
};

constinit StoredMutexes stored_mutexes{};

void write_field(const StoredMutex& mutex, uint64_t field_offset, int value) {
  copy_bytes(mutex.content->create_extent(mutex.offset + field_offset, sizeof value).bytes, &value,
             sizeof value);
}

bool may_call_exec() { return !start_image.executables.empty(); }

const FileMapping* find_shared_mapping(uint64_t address) {
  const FileMapping* mapping = find_mapping({address, address + 1});
  return mapping != nullptr && mapping->is_shared ? mapping : nullptr;
}

// The program may have unmapped `mutex`, or stored something else there, since it has locked it.
bool is_held_shared_mutex(const pthread_mutex_t* mutex) {
  const uint64_t address = to_address(mutex);
  const bool is_shared = find_shared_mapping(address) != nullptr ||
                         find_inheritance({address, address + 1}) == Inheritance::kShared;
  return is_shared && (mutex->__data.__kind & ~kMutexTypeMask) == kRobustMutexFlag &&
         static_cast<uint16_t>(mutex->__data.__lock) == current_thread_id + 1;  // As in LockState.
}

void add_held_mutex(pthread_mutex_t* mutex) {
  KernelThread& thread = get_kernel_thread();
  if (std::ranges::count(thread.held_robust_mutexes, mutex) != 0) return;
  auto* const element = std::ranges::find(thread.held_robust_mutexes, nullptr);
  if (element == thread.held_robust_mutexes.end()) {
    thread.has_untracked_robust_mutex = true;
  } else {
    *element = mutex;
  }
}

}  // namespace

void track_robust_mutex(pthread_mutex_t* mutex) {
  if (may_call_exec()) add_held_mutex(mutex);
  if (!guest_configuration.settings.has_fault(ChoiceKind::kCrash)) return;
  const uint64_t address = to_address(mutex);
  const FileMapping* mapping = find_shared_mapping(address);
  if (mapping == nullptr) return;
  FileContent* content = &mapping->get_inode().content;
  const uint64_t offset = mapping->offsets.begin + (address - mapping->address);
  for (const StoredMutex* stored = stored_mutexes.first; stored != nullptr; stored = stored->next) {
    if (stored->content == content && stored->offset == offset) return;
  }
  stored_mutexes.first = create_object<StoredMutex>(content, offset, stored_mutexes.first);
}

void untrack_robust_mutex(pthread_mutex_t* mutex) {
  if (may_call_exec())
    std::ranges::replace(get_kernel_thread().held_robust_mutexes, mutex, nullptr);
}

void abandon_robust_mutexes_on_exec() {
  KernelThread& thread = get_kernel_thread();
  if (thread.has_untracked_robust_mutex) {
    refuse_feature("exec by a thread that has held more than 16 robust mutexes at once");
  }
  for (pthread_mutex_t*& mutex : thread.held_robust_mutexes) {
    while (mutex != nullptr && is_held_shared_mutex(mutex)) {  // Once for each recursive lock.
      mutex->__data.__owner = kAbandonedMutex;
      heddle_call_host(
          {.operation = OperationKind::kMutexUnlock, .size = kStateSize, .is_silent = true},
          to_address(mutex), get_mutex_type(*mutex), 0);
    }
    mutex = nullptr;
  }
}

void abandon_robust_mutexes() {
  for (const StoredMutex* stored = stored_mutexes.first; stored != nullptr; stored = stored->next) {
    pthread_mutex_t mutex{};
    stored->content->copy_to_memory({stored->offset, stored->offset + sizeof mutex},
                                    reinterpret_cast<uint8_t*>(&mutex), true);
    // The program may have stored something else there since.
    if ((mutex.__data.__kind & ~kMutexTypeMask) != kRobustMutexFlag || mutex.__data.__lock == 0)
      continue;
    write_field(*stored, offsetof(pthread_mutex_t, __data.__lock), 0);
    if (mutex.__data.__owner != kUnrecoverableMutex)
      write_field(*stored, offsetof(pthread_mutex_t, __data.__owner), kAbandonedMutex);
  }
}

}  // namespace heddle::runtime
