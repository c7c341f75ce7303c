// Constants that assembly code shares with C++. abi/address_space.h describes the regions.
#pragma once

#define HEDDLE_CONTROL_BLOCK 0x70000000
#define HEDDLE_HELPER_STACK_TOP 0x70200000

// The fields of ControlBlock.
#define HEDDLE_CONTEXT (HEDDLE_CONTROL_BLOCK + 0)
#define HEDDLE_HELPER_CONTEXT (HEDDLE_CONTROL_BLOCK + 72)
#define HEDDLE_REQUEST (HEDDLE_CONTROL_BLOCK + 144)
#define HEDDLE_HOST_STACK_POINTER (HEDDLE_CONTROL_BLOCK + 192)
#define HEDDLE_JUMP_TARGET (HEDDLE_CONTROL_BLOCK + 200)
#define HEDDLE_ACCESS_BUDGET (HEDDLE_CONTROL_BLOCK + 208)
#define HEDDLE_HELPER_ARGUMENT (HEDDLE_CONTROL_BLOCK + 216)
#define HEDDLE_ATOMIC_BATCH (HEDDLE_CONTROL_BLOCK + 224)

// The fields of Context.
#define HEDDLE_CONTEXT_RSP 48
#define HEDDLE_CONTEXT_RIP 56
#define HEDDLE_CONTEXT_MXCSR 64
#define HEDDLE_CONTEXT_X87_CONTROL 68

// Of GuestConfiguration::libc_range.
#define HEDDLE_LIBC_RANGE_OFFSET 0

#define HEDDLE_END_PART_SERVICE 1

// An address and its shadow must differ in bits 6 to 27 as well. Otherwise they share a set of the
// L1 cache and, on AMD processors, the tag of its way predictor, so each access evicts the other.
#define HEDDLE_SHADOW_SKEW 0x2a00800

// The marks of host/shadow/marks.h that the instrumentation callbacks set.
#define HEDDLE_MARK_CHECKED_READ 0x04
#define HEDDLE_MARK_CHECKED_WRITE 0x20
#define HEDDLE_LINE_HAS_SHADOW_MARKS 0x08

// An access up to this far below the stack pointer may be a use after return.
#define HEDDLE_RETURNED_FRAMES_SIZE 0x1000000
// Each address of kThreadAreas has this prefix after this shift to the right.
#define HEDDLE_THREAD_AREAS_PREFIX 0xc00
#define HEDDLE_THREAD_AREAS_SHIFT 35

// There is a callback for each size up to this one, which is at most a line.
#define HEDDLE_MAX_CALLBACK_SIZE 64
