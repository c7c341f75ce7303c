// A library that is loaded at run time was not scanned for invisible synchronization, and is not
// part of the program's identity. So the model's machine has only the libraries that the program is
// linked against, and any other is absent like a path under /sys.

#include <dlfcn.h>
#include <link.h>
#include <unistd.h>

#include <cstring>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {
namespace {

// The loader's own search for a file name would go through the system's directories.
bool is_library_present(const char* path) {
  if (std::strchr(path, '/') != nullptr) return access(path, F_OK) == 0;
  const auto has_name = [](dl_phdr_info* object, size_t /*size*/, void* name) {
    return std::strcmp(basename(object->dlpi_name), static_cast<const char*>(name)) == 0 ? 1 : 0;
  };
  return dl_iterate_phdr(has_name, const_cast<char*>(path)) != 0;
}

}  // namespace

HEDDLE_EXPORT void* dlopen(const char* path, int flags) noexcept {
  const bool is_query = (flags & RTLD_NOLOAD) != 0;
  if (path != nullptr && has_modelled_files() && !is_library_present(path)) {
    if (!is_query) {
      const Message& text = begin_message(path).append_text(" (for dlopen, link against it)");
      call_service(Service::kReportAbsentPath, text.characters.data(), text.size);
    }
    // This sets dlerror.
    return guest_configuration.libc.dlopen("/nonexistent/library.so", flags);
  }
  void* handle = guest_configuration.libc.dlopen(path, flags | RTLD_NOLOAD);
  if (handle == nullptr && !is_query) {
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
