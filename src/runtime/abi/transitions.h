// Transfers of control between guest and host, implemented in transitions.S and callbacks.S.
//
// Every transfer leaves the guest's registers and stack in a defined state that does not depend on
// the host. Native and translated execution are therefore equal bit for bit, dead values included.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "runtime/abi/address_space.h"
#include "runtime/abi/atomic_batch.h"
#include "runtime/abi/heap_block.h"
#include "runtime/abi/request.h"

namespace heddle::runtime {

// The registers that survive a call.
struct Context {
  uint64_t rbx = 0, rbp = 0, r12 = 0, r13 = 0, r14 = 0, r15 = 0, rsp = 0, rip = 0;
  uint32_t mxcsr = 0x1f80;
  uint16_t x87_control = 0x37f;
  // The joined thread whose descriptor and TLS this thread reuses, or 0. It selects the %fs base.
  uint8_t tls_source_thread = 0;
  // The first thread of a forked process has the stack and TLS of the thread that has forked it.
  // This is 1 + the number of that thread area, or 0 in any other thread.
  uint8_t inherited_area = 0;

  bool operator==(const Context&) const = default;
};

// Returns the number of the thread area in which `thread` runs. `context` is one of its contexts.
constexpr ThreadId get_thread_area(ThreadId thread, const Context& context) {
  return context.inherited_area != 0 ? context.inherited_area - 1U : thread;
}

constexpr AddressRange get_stack_range(ThreadId thread, const Context& context) {
  return get_stack_range(get_thread_area(thread, context));
}

// See host/machine/native/segment_parts.h.
struct SegmentPartState {
  int64_t deferred_budget;  // The accesses that are allowed beyond ControlBlock::access_budget.
  int64_t initial_budget;
  int64_t budget_at_allocator_call;
  uint64_t register_area;       // Where heddle_end_part saves the registers.
  int64_t stored_search_count;  // Negative once it has extended the part.
  int64_t consecutive_free_count;
  bool is_divisible;
  // Whether the previous part ended long after the last call of the allocator.
  bool continues_computation;
};

struct ControlBlock {
  Context context;         // Loaded when a segment starts and stored when it ends.
  Context helper_context;  // The guest's, while a helper runs on kHelperStack.
  Request request;
  uint64_t host_stack_pointer;
  uint64_t jump_target;
  int64_t access_budget;  // The instrumented accesses that the segment may still make.
  uint64_t helper_argument;
  AtomicBatch atomic_batch;
  uint64_t thread_pointer;     // The current %fs base.
  HeapActivity heap_activity;  // Of the running segment.
  SegmentPartState parts;
  // Rises whenever the results in host/x86/search_loop.h may have become invalid.
  uint64_t search_epoch;
  // A bit for each size class for which heddle_pop_temporary_block may return a block.
  uint64_t stacked_block_classes;
};

static_assert(offsetof(RequestHeader, service) == 1 &&
              Service::kEndPart == Service{HEDDLE_END_PART_SERVICE});
static_assert(offsetof(Context, rsp) == HEDDLE_CONTEXT_RSP);
static_assert(offsetof(Context, x87_control) == HEDDLE_CONTEXT_X87_CONTROL);
static_assert(HEDDLE_CONTROL_BLOCK + offsetof(ControlBlock, request) == HEDDLE_REQUEST);
static_assert(HEDDLE_CONTROL_BLOCK + offsetof(ControlBlock, helper_argument) ==
              HEDDLE_HELPER_ARGUMENT);
static_assert(HEDDLE_CONTROL_BLOCK + offsetof(ControlBlock, atomic_batch) == HEDDLE_ATOMIC_BATCH);

inline ControlBlock& get_control_block() { return *to_pointer<ControlBlock>(HEDDLE_CONTROL_BLOCK); }

// The caller-saved registers, as a preserving helper call pushes them.
struct ScratchRegisters {
  uint64_t r11, r10, r9, r8, rdi, rsi, rdx, rcx, rax;
};

// An instrumentation callback. It clears r10 and r11 and preserves all other registers.
struct AccessCallback {
  uint64_t address;
  uint32_t size;
  uint32_t mark;
};

#pragma GCC visibility push(hidden)
extern "C" {

// Guest: makes a request and returns the reply.
Word heddle_call_host(RequestHeader header, uint64_t object, Word value, Word operand);
// The same, also for a request that ControlBlock::atomic_batch would let the guest execute.
Word heddle_call_host_unbatched(RequestHeader header, uint64_t object, Word value, Word operand);
// Host: runs `code` with ControlBlock::context and `reply` until the guest's next request.
void heddle_enter_guest(uint64_t code, Word reply);
// Helper or signal handler: returns from heddle_enter_guest without storing a context or request.
[[noreturn]] void heddle_abandon_segment();
// Stores the caller as ControlBlock::context and calls `host_main` on another stack.
void heddle_start_host(void (*host_main)(), uint64_t stack_top);
// Calls `function` on another stack, as the outermost frame.
[[noreturn]] void heddle_switch_stack(void (*function)(), uint64_t stack_top);
// Calls function(argument) so that unwinders and debuggers see `context` as the caller.
void heddle_call_below_context(void* argument, void (*function)(void*), const Context* context);
// Returns false if the copy faults. Uses no vector register.
bool heddle_copy_or_fail(void* destination, const void* source, size_t size);
// Bypasses the interception of system calls and does not touch errno.
int64_t heddle_run_system_call(const SystemCall* call);

// Guest: calls of helpers, which do not end the segment.
void heddle_check_read(const void* address, size_t size);
void heddle_check_write(const void* address, size_t size);
void heddle_write_output(const void* address, size_t size);
// Only for restore_crash_state, whose reply identifies the image.
void heddle_read_crash_image(void* destination, uint64_t offset, size_t size);

// Labels that the translator and the signal handlers refer to.
extern const char heddle_leave_guest[], heddle_end_part[], heddle_begin_part[],
    heddle_thread_entry[], heddle_failure_entry[], heddle_system_call_entry[], heddle_rdtsc_entry[],
    heddle_rdtscp_entry[], heddle_helper_entry[], heddle_helper_return[], heddle_run_helper[],
    heddle_run_touch_page[], heddle_run_translator_exit[], heddle_run_avx_translator_exit[],
    heddle_copy_instruction[], heddle_copy_failure[], heddle_signal_return[], heddle_exempt_begin[],
    heddle_exempt_end[], heddle_callbacks_begin[], heddle_callback_return[],
    heddle_read_range_callback[], heddle_write_range_callback[];
// Those for reads, then those for writes, by ascending size.
extern const AccessCallback heddle_access_callbacks[2 * HEDDLE_MAX_CALLBACK_SIZE];
// The marks that they set, as a word for each of 2 kinds and 4 widths. Unused bytes are 0.
extern std::array<uint8_t, sizeof(uint64_t) * 2 * 4> heddle_callback_marks;

// Nonzero while guest code runs. The kernel then turns system calls into SIGSYS.
extern volatile uint8_t heddle_is_in_guest;

// Whether the CPU has xgetbv with ecx = 1.
extern bool heddle_can_query_used_state;

// libc's functions, which serve the calls that the host makes.
extern void *heddle_libc_memmove, *heddle_libc_memset, *heddle_libc_memcmp;
}
#pragma GCC visibility pop

// Ends the current segment from a helper or signal handler, as if the guest had made the request.
[[noreturn]] inline void abandon_segment(Service service, const char* text, Word value = 0,
                                         Word operand = 0) {
  get_control_block().request = {{.service = service}, to_address(text), value, operand};
  heddle_abandon_segment();
}

}  // namespace heddle::runtime
