// A library that is loaded at run time was not scanned for invisible synchronization, and is not
// part of the program's identity.

#include <dlfcn.h>

#include "runtime/guest/host_calls.h"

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

}  // namespace heddle::runtime
