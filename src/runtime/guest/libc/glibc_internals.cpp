#include "runtime/guest/libc/glibc_internals.h"

#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <sys/single_threaded.h>

#include <charconv>
#include <cstdio>
#include <string>

#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/host/support/system.h"

// glibc describes its thread descriptor for debuggers: each field's size in bits, count and offset.
extern "C" {
extern const uint32_t _thread_db_sizeof_pthread;
extern const uint32_t _thread_db_pthread_tid[3];
extern const uint32_t _thread_db_pthread_dtvp[3];
decltype(ftrylockfile) _IO_ftrylockfile;
void _IO_enable_locks();
// From <sys/platform/x86.h>: the four registers of a cpuid leaf, then the bits that glibc uses.
const uint32_t* __x86_get_cpuid_feature_leaf(unsigned index);
}

namespace heddle::runtime {
namespace {

// A later version may redirect calls to new names, whose accesses no wrapper would report.
constexpr int kMinMinorVersion = 34;
constexpr int kMaxMinorVersion = 43;

struct GlibcState {
  // An executable has its own copy of __libc_single_threaded. From 2.37, glibc reads this one.
  char* is_single_threaded;
  std::array<char, 256> refusal;
};

constinit LibcVariable<GlibcState> glibc{};

// Calls no function that the runtime replaces, since those are not resolved yet.
int get_minor_version() {
  const char* version = gnu_get_libc_version();
  int minor_version = 0;
  if (version[0] == '2') std::from_chars(version + 2, version + 5, minor_version);
  return minor_version;
}

bool has_expected_thread_descriptor() {
  const uint64_t address = to_address(__builtin_thread_pointer());
  const auto* words = to_pointer<uint64_t>(address);
  return words[0] == address && _thread_db_pthread_dtvp[2] == sizeof words[0] &&
         words[2] == address && _thread_db_sizeof_pthread <= kPageSize &&
         _thread_db_pthread_tid[0] == 32;
}

// The runtime takes the first word of a stream's lock for its futex.
bool has_expected_stream_lock() {
  std::array<uint64_t, 8> lock{};
  FILE stream{};  // NOLINT(cert-fio38-c,misc-non-copyable-objects)
  stream._lock = lock.data();
  return _IO_ftrylockfile(&stream) == 0 && static_cast<uint32_t>(lock[0]) == 1;
}

// The executor's GLIBC_TUNABLES must take effect, or functions would differ between workers' CPUs.
bool has_masked_cpu_features() {
  constexpr unsigned kLeaf7Index = 1;
  constexpr size_t kActiveEbxIndex = 5;
  constexpr uint32_t kAvx512Bit = 1U << 16;
  return (__x86_get_cpuid_feature_leaf(kLeaf7Index)[kActiveEbxIndex] & kAvx512Bit) == 0;
}

const char* find_difference(bool is_sandboxed) {
  if (get_minor_version() < kMinMinorVersion || get_minor_version() > kMaxMinorVersion) {
    return "which this release does not know";
  }
  if (!has_expected_thread_descriptor()) return "whose thread descriptor has another layout";
  if (!has_expected_stream_lock()) return "whose stream locks have another layout";
  if (is_sandboxed && !has_masked_cpu_features()) return "which ignores GLIBC_TUNABLES";
  return nullptr;
}

// Runs in the guest, right after the runtime's entry point.
[[gnu::constructor(102)]] void refuse_different_glibc() {
  if (glibc.value.refusal[0] != 0) end_schedule(Service::kRefuse, glibc.value.refusal.data());
}

}  // namespace

const char* get_glibc_function_name(const char* name) {
  constexpr std::string_view kC23Prefix = "__isoc23_";
  const bool has_prefix =
      std::mismatch(kC23Prefix.begin(), kC23Prefix.end(), name).first == kC23Prefix.end();
  return has_prefix && get_minor_version() < 38 ? name + kC23Prefix.size() : name;
}

void verify_glibc(bool is_sandboxed) {
  glibc.value.is_single_threaded = static_cast<char*>(dlsym(RTLD_NEXT, "__libc_single_threaded"));
  if (const char* difference = find_difference(is_sandboxed)) {
    const std::string refusal = std::string("glibc ") + gnu_get_libc_version() + ", " + difference +
                                "; build the test against an unmodified glibc 2." +
                                std::to_string(kMinMinorVersion) + " to 2." +
                                std::to_string(kMaxMinorVersion);
    refusal.copy(glibc.value.refusal.data(), glibc.value.refusal.size() - 1);
  }
}

void leave_single_threaded_mode() {
  __libc_single_threaded = 0;
  *glibc.value.is_single_threaded = 0;
  _IO_enable_locks();
}

}  // namespace heddle::runtime
