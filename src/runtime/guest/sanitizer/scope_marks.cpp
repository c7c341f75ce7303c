// The calls that the compiler plugins add for the scopes of variables and the red zones of arrays.

#include "runtime/guest/sanitizer/scope_marks.h"

#include <csetjmp>

#include "runtime/abi/scope_table.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/sync/stack_limit.h"

namespace heddle::runtime {
namespace {

// The part of the stack that unmark_live_frames covers.
constexpr uint64_t kMaxUnwoundBytes = 4 * kScopeEntryCount;

bool has_scope_table(uint64_t frame_address) {
  return kThreadAreas.get_range().contains(frame_address);
}

// Must precede each change of `entry`, which may belong to another frame.
[[gnu::always_inline]] inline void unmark_entry(ScopeEntry& entry) {
  if (entry.is_marked == 0) return;
  // The size comes first: a load cannot take its bytes from a narrower store.
  uint64_t size = entry.size;
  asm("" : "+r"(size), "+m"(entry));
  entry.is_marked = 0;
  heddle_unmark_frame_bytes(to_address(&entry) >> 32 << 32 | entry.variable_address, size);
}

// Stores all bit fields at once, so that the old ones are not read.
[[gnu::always_inline]] inline void store_entry(ScopeEntry& entry, const ScopeEntry& value) {
  using AliasedWord [[gnu::may_alias]] = uint64_t;
  auto* words = reinterpret_cast<volatile AliasedWord*>(&entry);
  words[0] = value.frame_address | uint64_t{value.code_address} << 32;
  words[1] = value.variable_address | uint64_t{value.size} << 32 | uint64_t{value.is_marked} << 56;
}

[[gnu::always_inline]] inline void store_entries(uint64_t frame_address, uint32_t number,
                                                 uint32_t entry_count, uint64_t address,
                                                 uint32_t size, const void* code) {
  store_entry(get_scope_entry(frame_address, 0),
              {.frame_address = static_cast<uint32_t>(frame_address), .size = entry_count});
  store_entry(get_scope_entry(frame_address, number),
              {.frame_address = static_cast<uint32_t>(frame_address),
               .code_address = static_cast<uint32_t>(to_address(code)),
               .variable_address = static_cast<uint32_t>(address),
               .size = std::min(size, kMaxScopeEntrySize),
               .is_marked = 1});
}

[[gnu::always_inline]] inline void add_entry(uint64_t frame_address, uint32_t number,
                                             uint32_t entry_count, uint64_t address, uint32_t size,
                                             const void* code) {
  unmark_entry(get_scope_entry(frame_address, 0));
  unmark_entry(get_scope_entry(frame_address, number));
  store_entries(frame_address, number, entry_count, address, size, code);
}

// Keeps the calls of unmark_entry, and so the saving of registers, out of the usual path.
[[gnu::noinline]] void end_scope_over_marks(uint64_t frame_address, uint32_t number,
                                            uint32_t entry_count, uint64_t address, uint32_t size,
                                            const void* code) {
  add_entry(frame_address, number, entry_count, address, size, code);
  heddle_mark_ended_scope(address, size);
}

}  // namespace

void unmark_live_frames() {
  const uint64_t begin = to_address(__builtin_frame_address(0));
  if (!has_scope_table(begin)) return;
  const uint64_t end =
      std::min(begin + kMaxUnwoundBytes, get_stack_range(kThreadAreas.get_slot_index(begin)).end);
  for (uint64_t address = begin; address < end; address += 4) {
    unmark_entry(get_scope_entry(address, 0));
  }
}

HEDDLE_EXPORT void __heddle_begin_scope(uint64_t frame_address, uint32_t number) {
  if (!has_scope_table(frame_address)) return;
  ScopeEntry& entry = get_scope_entry(frame_address, number);
  entry.frame_address = 0;
  unmark_entry(entry);
}

HEDDLE_EXPORT void __heddle_end_scope(uint64_t frame_address, uint32_t number, uint32_t entry_count,
                                      uint64_t address, uint32_t size) {
  if (!has_scope_table(frame_address)) return;
  const void* const code = __builtin_return_address(0);
  if (get_scope_entry(frame_address, 0).is_marked != 0 ||
      get_scope_entry(frame_address, number).is_marked != 0) [[unlikely]] {
    return end_scope_over_marks(frame_address, number, entry_count, address, size, code);
  }
  store_entries(frame_address, number, entry_count, address, size, code);
  heddle_mark_ended_scope(address, size);
}

HEDDLE_EXPORT void __heddle_add_frame_red_zone(uint64_t frame_address, uint32_t number,
                                               uint32_t entry_count, uint64_t address,
                                               uint32_t size) {
  if (!has_scope_table(frame_address)) return;
  add_entry(frame_address, number, entry_count, address, size, __builtin_return_address(0));
  check_stack_depth();
  heddle_mark_frame_red_zone(address, size);
}

HEDDLE_EXPORT void __heddle_leave_frame(uint64_t frame_address, uint32_t entry_count) {
  if (!has_scope_table(frame_address)) return;
  for (uint32_t number = 1; number <= entry_count; ++number) {
    unmark_entry(get_scope_entry(frame_address, number));
  }
}

HEDDLE_EXPORT void __heddle_add_global_red_zone(uint64_t address, uint64_t size) {
  heddle_mark_global_red_zone(address, size);
}

#define HEDDLE_LONG_JUMP(name)                                  \
  HEDDLE_WRAPPER(void, name, __jmp_buf* registers, int value) { \
    unmark_live_frames();                                       \
    HEDDLE_LIBC(name)(check_array_read(registers), value);      \
  }

HEDDLE_LONG_JUMP(longjmp)
HEDDLE_LONG_JUMP(_longjmp)
HEDDLE_LONG_JUMP(siglongjmp)

}  // namespace heddle::runtime
