// A library that is loaded at run time was not scanned for invisible synchronization, and is not
// part of the program's identity.

#include <dlfcn.h>

#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {

HEDDLE_EXPORT void* dlopen(const char* path, int flags) noexcept {
  void* handle = guest_configuration.libc.dlopen(path, flags | RTLD_NOLOAD);
  if (handle == nullptr) {
    end_schedule(Service::kRefuse, "dlopen of a library that the program is not linked against");
  }
  return handle;
}

HEDDLE_EXPORT void* dlmopen(Lmid_t /*name_space*/, const char* /*path*/, int /*flags*/) noexcept {
  end_schedule(Service::kRefuse, "dlmopen");
}

HEDDLE_WRAPPER(int, dladdr, const void* address, Dl_info* result) {
  return HEDDLE_LIBC(dladdr)(address, check_array_write(result));
}

HEDDLE_WRAPPER(int, dladdr1, const void* address, Dl_info* result, void** extra_result, int flags) {
  if (flags != 0) check_array_write(extra_result);
  return HEDDLE_LIBC(dladdr1)(address, check_array_write(result), extra_result, flags);
}

// The size of `result` depends on `request`, so only its first byte is checked.
HEDDLE_WRAPPER(int, dlinfo, void* handle, int request, char* result) {
  return HEDDLE_LIBC(dlinfo)(handle, request, check_array_write(result));
}

}  // namespace heddle::runtime
