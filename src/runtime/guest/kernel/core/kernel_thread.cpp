#include "runtime/guest/kernel/core/kernel_thread.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/kernel_process.h"

namespace heddle::runtime {
namespace {

// Buffers in the first bytes of an arena are not reused: reuse makes a thread's addresses depend on
// when other threads free its buffers.
constexpr uint64_t kReuseThresholdBytes = 32 * kMebibyte;

uint32_t get_size_exponent(uint64_t size) {
  return std::bit_width(std::max<uint64_t>(size, 16) - 1);
}

}  // namespace

constinit std::array<KernelProcess, kMaxThreadCount> kernel_processes{};

Message& Message::append_text(std::string_view text) {
  const uint64_t length = std::min(text.size(), characters.size() - 1 - size);
  copy_bytes(&characters[size], text.data(), length);
  size += length;
  characters[size] = 0;
  return *this;
}

Message& Message::append_number(uint64_t number) {
  char digits[20];
  return append_text({digits, std::to_chars(digits, std::end(digits), number).ptr});
}

Message& begin_message(std::string_view text) {
  Message& message = get_kernel_thread().message;
  message.size = 0;
  return message.append_text(text);
}

void report_crash(const Message& cause) { end_schedule(Service::kCrash, cause.characters.data()); }

void refuse_feature(const char* feature) { end_schedule(Service::kRefuse, feature); }

void* allocate_memory(uint64_t size) {
  KernelThread& thread = get_kernel_thread();
  const uint64_t offset = align_up(sizeof thread, kPageSize) +
                          align_up(thread.used_bytes, size >= kPageSize ? kPageSize : 16);
  thread.used_bytes = offset + size - align_up(sizeof thread, kPageSize);
  const uint64_t limit_mib = guest_configuration.settings.memory_limit_mib;
  if (thread.used_bytes > limit_mib * kMebibyte) {
    refuse_feature(begin_message("the program's files exceed memory_limit_mib (")
                       .append_number(limit_mib)
                       .append_text("); write less or raise the limit"));
  }
  if (offset + size > kKernelArenas.slot_size) {
    refuse_feature("more than 8 GiB of files written by one thread");
  }
  return to_pointer(to_address(&thread) + offset);
}

std::string_view duplicate_text(std::string_view text) {
  auto* copy = static_cast<char*>(allocate_memory(text.size() + 1));
  copy_bytes(copy, text.data(), text.size());
  return {copy, text.size()};
}

uint8_t* allocate_buffer(uint64_t size, bool is_zeroed) {
  const uint32_t exponent = get_size_exponent(size);
  void*& head = get_kernel_thread().free_buffers[exponent];
  if (head == nullptr) return static_cast<uint8_t*>(allocate_memory(uint64_t{1} << exponent));
  void* buffer = std::exchange(head, *static_cast<void**>(head));
  if (is_zeroed) clear_bytes(buffer, size);
  return static_cast<uint8_t*>(buffer);
}

void free_buffer(uint8_t* buffer, uint64_t size) {
  KernelThread& owner = get_kernel_thread(kKernelArenas.get_slot_index(to_address(buffer)));
  if (to_address(buffer) - to_address(&owner) < kReuseThresholdBytes) return;
  new (buffer) void*(std::exchange(owner.free_buffers[get_size_exponent(size)], buffer));
}

}  // namespace heddle::runtime
