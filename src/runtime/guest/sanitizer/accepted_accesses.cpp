#include "runtime/guest/sanitizer/accepted_accesses.h"

#include <cstring>
#include <utility>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/sanitizer/shared_stores.h"
#include "runtime/guest/state.h"

// The linker defines the boundaries of this section.
#define HEDDLE_STEPPED_ACCESS [[gnu::section("heddle_stepped_accesses"), gnu::noipa]]
extern "C" const char __start_heddle_stepped_accesses[], __stop_heddle_stepped_accesses[];

namespace heddle::runtime {

#define HEDDLE_FOR_EACH_SIZE(visit) visit(1) visit(2) visit(4) visit(8) visit(16)
#define HEDDLE_DECLARE_CALLBACKS(size) void __tsan_read##size(void*), __tsan_write##size(void*);

extern "C" {
HEDDLE_FOR_EACH_SIZE(HEDDLE_DECLARE_CALLBACKS)
void __tsan_read_range(void* address, size_t size);
void __tsan_write_range(void* address, size_t size);
}

constinit AcceptedAccessTables accepted_access_tables{};

namespace {

using enum OperationKind;
using WordCallback = void (*)(void*);
using RangeCallback = void (*)(void*, size_t);

[[gnu::tls_model("initial-exec")]] constinit thread_local uint8_t acceptance_flags = 0;

bool may_be_accepted(const void* address) {
  return acceptance_flags != 0 ||
         accepted_access_tables.variable_extent.contains(to_address(address));
}

// Returns the flags for one call of a replacement.
uint8_t take_acceptance_flags() {
  return std::exchange(acceptance_flags, acceptance_flags & ~kAcceptedAccessFlag);
}

bool needs_step(const void* pointer, uint8_t flags) {
  const uint64_t address = to_address(pointer);
  if (is_only_thread() || get_stack_range(get_thread_area(get_guest_thread())).contains(address))
    return false;
  if ((flags & kAcceptedAccessFlag) != 0 ||
      is_within_boundaries(accepted_access_tables.variable_boundaries, address)) {
    return true;
  }
  if (acceptance_flags != 0 && call_service(Service::kIsInAcceptedCall) == 0) acceptance_flags = 0;
  return acceptance_flags != 0;
}

// `word_size` is 0 unless the access is to one word.
void request_plain_step(OperationKind operation, const void* address, uint8_t word_size) {
  heddle_call_host(
      {.operation = operation,
       .size = word_size,
       .order = word_size != 0 ? runtime_api::kPlainOrder : runtime_api::kPlainRangeOrder},
      to_address(address), 0, 0);
}

HEDDLE_STEPPED_ACCESS void heddle_step_word(void* address, OperationKind operation, uint8_t size,
                                            WordCallback check) {
  request_plain_step(operation, address, size);
  check(address);
  prevent_tail_call();
}

HEDDLE_STEPPED_ACCESS void heddle_step_range(void* address, size_t size, OperationKind operation,
                                             RangeCallback check) {
  request_plain_step(operation, address, 0);
  check(address, size);
  prevent_tail_call();
}

// `function` is memmove, memset or memcmp.
using MemoryFunction = uint64_t (*)(void*, void*, size_t);

HEDDLE_STEPPED_ACCESS uint64_t heddle_step_call(void* first, void* second, size_t size,
                                                MemoryFunction function, OperationKind operation,
                                                const void* address) {
  request_plain_step(operation, address, 0);
  const uint64_t result = function(first, second, size);
  prevent_tail_call();
  return result;
}

// An access that is no step ends with a tail call, so that its stack has no frame of this file.
[[gnu::noinline]] void check_accepted_word(void* address, OperationKind operation, uint8_t size,
                                           WordCallback check) {
  if (!needs_step(address, take_acceptance_flags())) return check(address);
  heddle_step_word(address, operation, size, check);
}

[[gnu::noinline]] void check_shared_store(void* address, uint8_t size, WordCallback check,
                                          const void* site) {
  if (!needs_store_step(address, site))
    return check_accepted_word(address, kAtomicStore, size, check);
  take_acceptance_flags();
  heddle_step_word(address, kAtomicStore, size, check);
}

template <OperationKind kOperation, uint8_t kSize, WordCallback kCheck>
void access_word(void* address) {
  if (kOperation == kAtomicStore && shared_mappings.extent.contains(to_address(address)))
    return check_shared_store(address, kSize, kCheck, __builtin_return_address(0));
  if (!may_be_accepted(address)) [[likely]]
    return kCheck(address);
  check_accepted_word(address, kOperation, kSize, kCheck);
}

template <OperationKind kOperation, RangeCallback kCheck>
void access_range(void* address, size_t size) {
  if ((may_be_accepted(address) && needs_step(address, take_acceptance_flags())) ||
      (kOperation == kAtomicStore && needs_store_step(address, __builtin_return_address(0)))) {
    return heddle_step_range(address, size, kOperation, kCheck);
  }
  kCheck(address, size);
}

void update_table_pointer(void** table_pointer, void* new_table) {
  if (*table_pointer != new_table)
    return access_word<kAtomicStore, 8, __tsan_write8>(table_pointer);
  take_acceptance_flags();
}

extern "C" uint64_t move_bytes(void*, void*, size_t) asm("memmove");
extern "C" uint64_t fill_bytes(void*, void*, size_t) asm("memset");
extern "C" uint64_t compare_bytes(void*, void*, size_t) asm("memcmp");

// `kOperation` is the access to `first`. A pointer `second` is read.
template <MemoryFunction kFunction, OperationKind kOperation, bool kHasSecondPointer>
uint64_t call_memory_function(void* first, void* second, size_t size) {
  const uint8_t flags = take_acceptance_flags();
  const bool is_first_stepped =
      size != 0 &&
      (needs_step(first, flags) ||
       (kOperation == kAtomicStore && needs_store_step(first, __builtin_return_address(0))));
  if (!is_first_stepped && (size == 0 || !kHasSecondPointer || !needs_step(second, flags)))
    return kFunction(first, second, size);
  const auto step_part = [&](size_t begin, size_t end) {
    void* first_part = static_cast<char*>(first) + begin;
    void* second_part = kHasSecondPointer ? static_cast<char*>(second) + begin : second;
    return heddle_step_call(first_part, second_part, end - begin, kFunction,
                            is_first_stepped ? kOperation : kAtomicLoad,
                            is_first_stepped ? first_part : second_part);
  };
  if (kOperation == kAtomicLoad || size <= sizeof(uint64_t)) return step_part(0, size);
  // Two steps let another thread see a torn copy, or tear it.
  const size_t middle = align_up(size / 2, sizeof(uint64_t));
  const bool is_backward = kHasSecondPointer && to_address(first) - to_address(second) < size;
  is_backward ? step_part(middle, size) : step_part(0, middle);
  is_backward ? step_part(0, middle) : step_part(middle, size);
  return to_address(first);
}

void ignore_call() {}

}  // namespace

// Keeps the vector registers, which hold the call's arguments. The entry also gets the program's
// own calls of __tsan_init.
extern "C" [[gnu::target("general-regs-only")]] uint64_t heddle_route_accepted_call(
    uint64_t return_address) {
  const RedirectedCall* call = accepted_access_tables.calls;
  for (size_t count = accepted_access_tables.call_count; count > 1; count -= count / 2) {
    if (call[count / 2].return_address <= return_address) call += count / 2;
  }
  if (call->return_address != return_address) return reinterpret_cast<uint64_t>(ignore_call);
  acceptance_flags |= call->flags;
  return call->target;
}

uint64_t find_access_replacement(std::string_view name) {
  const auto remove_prefix = [&](std::string_view prefix) {
    const bool has_prefix = name.starts_with(prefix);
    if (has_prefix) name.remove_prefix(prefix.size());
    return has_prefix;
  };
  const bool is_callback = remove_prefix("__tsan_");
  if (name == "memcpy" || name == "memmove")
    return to_address(call_memory_function<move_bytes, kAtomicStore, true>);
  if (name == "memset") return to_address(call_memory_function<fill_bytes, kAtomicStore, false>);
  if (name == "memcmp" || name == "bcmp")
    return to_address(call_memory_function<compare_bytes, kAtomicLoad, true>);
  if (!is_callback) return 0;
  remove_prefix("unaligned_");
#define HEDDLE_MATCH_CALLBACKS(size)                                                              \
  if (name == "read" #size) return to_address(access_word<kAtomicLoad, size, __tsan_read##size>); \
  if (name == "write" #size) return to_address(access_word<kAtomicStore, size, __tsan_write##size>);
  HEDDLE_FOR_EACH_SIZE(HEDDLE_MATCH_CALLBACKS)
  if (name == "read_range") return to_address(access_range<kAtomicLoad, __tsan_read_range>);
  if (name == "write_range") return to_address(access_range<kAtomicStore, __tsan_write_range>);
  if (name == "vptr_read") return to_address(access_word<kAtomicLoad, 8, __tsan_read8>);
  if (name == "vptr_update") return to_address(update_table_pointer);
  return 0;
}

bool is_stepped_access_code(uint64_t code_address) {
  return AddressRange{to_address(__start_heddle_stepped_accesses),
                      to_address(__stop_heddle_stepped_accesses)}
      .contains(code_address);
}

}  // namespace heddle::runtime
