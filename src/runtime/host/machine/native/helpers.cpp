#include "runtime/host/machine/native/helpers.h"

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "runtime/guest/state.h"
#include "runtime/host/machine/native/segment.h"
#include "runtime/host/machine/native/watched_accesses.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/shadow/range_marks.h"

namespace heddle::runtime {
namespace {

constexpr uint8_t kCopyReadMarks = kTouched | kInput | kCheckedRead;
constexpr uint8_t kCopyWriteMarks = kTouched | kWritten | kCheckedWrite;

Scheduler* attached_scheduler = nullptr;
std::string* attached_output = nullptr;

// `function` is as in track_any_range.
Context get_access_context(uint64_t function) {
  if (function == 0) return get_helper_caller();
  Context context = get_control_block().helper_context;
  context.rip = function + 1;
  return context;
}

[[gnu::always_inline]] inline void track_access(const void* pointer, uint64_t size, uint8_t marks,
                                                AccessKind kind, uint64_t function = 0) {
  const AddressRange range{to_address(pointer), to_address(pointer) + size};
  track_range(range, marks, kind, function);
  const uint64_t stack_pointer = get_control_block().helper_context.rsp + sizeof(uint64_t);
  if (is_below_stack_pointer(range.begin, stack_pointer) && size != 0) [[unlikely]] {
    check_returned_frame(kind, range, get_access_context(function));
  }
  count_accesses(size);
}

// libc defines only the sign of memcmp. Wherever abi/inline_memcmp.S applies, the result is that
// code's: the difference of the first unequal bytes.
int64_t compare_bytes(const uint8_t* left, const uint8_t* right, uint64_t size) {
  constexpr uint64_t kVectorSize = sizeof(__m256i);
  if (size - 1 >= kVectorSize ||
      std::max(to_address(left) % kPageSize, to_address(right) % kPageSize) >
          kPageSize - kVectorSize) {
    return std::memcmp(left, right, size);
  }
  const uint32_t equal_bytes = _mm256_movemask_epi8(
      _mm256_cmpeq_epi8(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(left)),
                        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(right))));
  const int index = std::countr_zero(~equal_bytes | 1U << (size - 1));
  return left[index] - right[index];
}

// Only the last max_output_bytes are kept.
void append_output(const char* data, uint64_t size) {
  const uint64_t limit = guest_configuration.settings.max_output_bytes;
  std::string& output = *attached_output;
  if (output.size() > 2 * limit) output.erase(0, output.size() - limit);
  const uint64_t kept_size = std::min(size, limit);
  output.resize(output.size() + kept_size);
  heddle_copy_or_fail(&output[output.size() - kept_size], data + size - kept_size, kept_size);
}

}  // namespace

void attach_helpers(Scheduler& scheduler, std::string& output) {
  attached_scheduler = &scheduler;
  attached_output = &output;
}

Scheduler& get_attached_scheduler() { return *attached_scheduler; }

bool mark_guest_range(uint64_t address, uint64_t size, uint8_t marks) {
  if (size == 0) return false;
  const AddressRange markable{kGuestMemory.begin, kGuestMemory.end - kPageSize};
  const bool is_invalid = !markable.contains(address) || size > markable.end - address;
  if (is_invalid || size > guest_configuration.settings.memory_limit_mib * kMebibyte) {
    get_control_block().context = get_helper_caller();
    if (is_invalid) abandon_segment(Service::kCrash, nullptr, SIGSEGV, address);
    abandon_segment(Service::kRefuse, "an access to more memory than memory_limit_mib",
                    runtime_api::kMemoryLimit);
  }
  return mark_range({address, address + size}, marks);
}

// With exclusive marks, these would stand for the accesses of monitored code.
void mark_helper_access(uint64_t address, uint64_t size, uint8_t marks) {
  if (monitor_marking != MonitorMarking::kExclusive) mark_guest_range(address, size, marks);
}

void store_guest_bytes(void* destination, const void* source, size_t size) {
  mark_helper_access(to_address(destination), size, kTouched | kWritten);
  std::memcpy(destination, source, size);
}

void track_any_range(AddressRange range, uint8_t marks, AccessKind kind, uint64_t function) {
  if (monitor_marking == MonitorMarking::kExclusive) marks &= ~(kTouched | kInput | kWritten);
  if (mark_guest_range(range.begin, range.size(), marks)) {
    report_helper_access(kind, range, get_access_context(function));
  }
  // As in the memoizing monitor, where they are checked writes, a free erases the monitored writes.
  if (monitor_marking == MonitorMarking::kExclusive && marks == kFreed) erase_written_marks(range);
}

void capture_unflushed_output() {
  if (stdout->_IO_write_ptr > stdout->_IO_write_base) {
    append_output(stdout->_IO_write_base, stdout->_IO_write_ptr - stdout->_IO_write_base);
  }
  std::string& output = *attached_output;
  const size_t limit = guest_configuration.settings.max_output_bytes;
  output.erase(0, output.size() - std::min(output.size(), limit));
}

extern "C" {

void* heddle_on_memmove(void* destination, const void* source, uint64_t size) {
  track_access(source, size, kCopyReadMarks, AccessKind::kRead, to_address(memmove));
  track_access(destination, size, kCopyWriteMarks, AccessKind::kWrite, to_address(memmove));
  return std::memmove(destination, source, size);
}

void* heddle_on_memset(void* destination, int byte, uint64_t size) {
  track_access(destination, size, kCopyWriteMarks, AccessKind::kWrite, to_address(memset));
  return std::memset(destination, byte, size);
}

int64_t heddle_on_memcmp(const void* left, const void* right, uint64_t size) {
  __builtin_prefetch(left);
  __builtin_prefetch(right);
  track_access(left, size, kCopyReadMarks, AccessKind::kRead, to_address(memcmp));
  track_access(right, size, kCopyReadMarks, AccessKind::kRead, to_address(memcmp));
  return compare_bytes(static_cast<const uint8_t*>(left), static_cast<const uint8_t*>(right), size);
}

// These return 0 because the guest sees the result register.

uint64_t heddle_on_check_read(const void* address, uint64_t size) {
  track_access(address, size, kCheckedRead, AccessKind::kRead);
  return 0;
}

uint64_t heddle_on_check_write(const void* address, uint64_t size) {
  track_access(address, size, kCheckedWrite, AccessKind::kWrite);
  return 0;
}

uint64_t heddle_on_write_output(const char* data, uint64_t size) {
  append_output(data, size);
  // A loop that only prints must reach the access limit about as soon as one that computes.
  count_accesses(256 * (size + kLineSize));
  return 0;
}
}

}  // namespace heddle::runtime
