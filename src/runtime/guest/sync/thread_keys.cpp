#include "runtime/guest/sync/thread_keys.h"

#include <algorithm>
#include <cerrno>

#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/process_variables.h"

namespace heddle::runtime {
namespace {

bool is_valid_key(pthread_key_t key) {
  return key < PTHREAD_KEYS_MAX && guest_process.keys[key].generation % 2 == 1;
}

void* get_key_value(pthread_key_t key) {
  if (!is_valid_key(key)) return nullptr;
  const KeyValue& entry = get_guest_thread().keys.values[key];
  return entry.generation == guest_process.keys[key].generation ? entry.value : nullptr;
}

// By the number of earlier keys with the same index, which another thread may have deleted.
constinit LibcVariable<std::array<std::array<char, PTHREAD_KEYS_MAX>, 1024>> checked_bytes asm(
    "pthread_keys"){};
HEDDLE_PROCESS_VARIABLE(checked_bytes);

// The deletion of a key writes this byte, and each use reads it. Returns null for an invalid index.
const char* get_checked_byte(pthread_key_t key) {
  if (key >= PTHREAD_KEYS_MAX) return nullptr;
  const uint64_t earlier_key_count = (guest_process.keys[key].generation - 1) / 2;
  return &checked_bytes.value[earlier_key_count % checked_bytes.value.size()][key];
}

}  // namespace

HEDDLE_EXPORT int pthread_key_create(pthread_key_t* key, void (*destructor)(void*)) noexcept {
  for (pthread_key_t index = 0; index < PTHREAD_KEYS_MAX; ++index) {
    if (is_valid_key(index)) continue;
    guest_process.keys[index].destructor = destructor;
    ++guest_process.keys[index].generation;
    *check_array_write(key) = index;
    return 0;
  }
  return EAGAIN;
}

HEDDLE_EXPORT int pthread_key_delete(pthread_key_t key) noexcept {
  if (!is_valid_key(key)) return EINVAL;
  check_array_write(get_checked_byte(key));
  ++guest_process.keys[key].generation;
  return 0;
}

HEDDLE_EXPORT void* pthread_getspecific(pthread_key_t key) noexcept {
  check_array_read(get_checked_byte(key));
  return get_key_value(key);
}

HEDDLE_EXPORT int pthread_setspecific(pthread_key_t key, const void* value) noexcept {
  check_array_read(get_checked_byte(key));
  if (!is_valid_key(key)) return EINVAL;
  GuestThread& thread = get_guest_thread();
  record_hidden_change();
  thread.keys.values[key] = {const_cast<void*>(value), guest_process.keys[key].generation};
  thread.keys.limit = std::max(thread.keys.limit, key + 1);
  return 0;
}

void destroy_key_values() {
  GuestThread& thread = get_guest_thread();
  for (int iteration = 0; iteration < PTHREAD_DESTRUCTOR_ITERATIONS; ++iteration) {
    for (pthread_key_t key = 0; key < thread.keys.limit; ++key) {
      void* value = get_key_value(key);
      if (value == nullptr || guest_process.keys[key].destructor == nullptr) continue;
      thread.keys.values[key].value = nullptr;
      guest_process.keys[key].destructor(value);
    }
  }
}

}  // namespace heddle::runtime
