#include "runtime/guest/kernel/faults/robust_mutexes.h"

#include "runtime/guest/kernel/faults/fault_policy.h"
#include "runtime/guest/kernel/files/file_mappings.h"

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

}  // namespace

void track_robust_mutex(const pthread_mutex_t* mutex) {
  if (!guest_configuration.settings.has_fault(ChoiceKind::kCrash)) return;
  const uint64_t address = to_address(mutex);
  const FileMapping* mapping = find_mapping({address, address + 1});
  if (mapping == nullptr || !mapping->is_shared) return;
  FileContent* content = &mapping->get_inode().content;
  const uint64_t offset = mapping->offsets.begin + (address - mapping->address);
  for (const StoredMutex* stored = stored_mutexes.first; stored != nullptr; stored = stored->next) {
    if (stored->content == content && stored->offset == offset) return;
  }
  stored_mutexes.first = create_object<StoredMutex>(content, offset, stored_mutexes.first);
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
