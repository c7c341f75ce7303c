// The kernel model's state for each thread, and its memory.
//
// Objects come from an arena of the thread that creates them, so their addresses do not depend on
// what other threads did. They are never freed. The race detector must not see writes to them, so
// the model uses copy_bytes and clear_bytes instead of memcpy and memset.
#pragma once

#include <pthread.h>

#include <algorithm>
#include <array>
#include <new>
#include <optional>
#include <string_view>
#include <utility>

#include "runtime/abi/address_space.h"
#include "runtime/abi/request.h"

namespace heddle::runtime {

inline constexpr ThreadRegion kKernelArenas{0x5c00'0000'0000, 8 * kGibibyte};
inline constexpr AddressRange kInputFileMemory{0x5e00'0000'0000, 0x5f00'0000'0000};
// What each thread's last writes have overwritten, for torn reads.
inline constexpr ThreadRegion kSavedFileBytes{kInputFileMemory.end, 4 * kGibibyte};
inline constexpr uint64_t kMaxBufferSize = 256 * 1024;

extern constinit thread_local ThreadId current_thread_id;

inline void copy_bytes(void* destination, const void* source, size_t size) {
  asm volatile("rep movsb" : "+D"(destination), "+S"(source), "+c"(size) : : "memory");
}

inline void clear_bytes(void* destination, size_t size) {
  asm volatile("rep stosb" : "+D"(destination), "+c"(size) : "a"(0) : "memory");
}

// The result's size is 0 if the ranges are disjoint.
inline AddressRange intersect_ranges(AddressRange left, AddressRange right) {
  const uint64_t begin = std::max(left.begin, right.begin);
  return {begin, std::max(begin, std::min(left.end, right.end))};
}

// Null-terminated text for the host. What exceeds the capacity is dropped.
struct Message {
  Message& append_text(std::string_view text);
  Message& append_number(uint64_t number);

  uint64_t size;
  std::array<char, 504> characters;
};

class CommandFiles;
struct FileMapping;
struct OpenFile;
struct PointerRoot;

// The start of a thread's arena.
struct KernelThread {
  uint64_t used_bytes;
  std::array<void*, std::bit_width(kMaxBufferSize)> free_buffers;  // By the size's logarithm.
  FileMapping* mappings;           // Those in the thread's part of the address space.
  uint64_t saved_offset;           // Of the next bytes in its slot of kSavedFileBytes.
  PointerRoot* last_pointer_root;  // See held_pointers.h.
  const char* call_name;
  const SystemCall* current_call;  // For a trace. Null outside run_modelled_call.
  CommandFiles* command_files;     // Null unless the current call is that of a command.
  uint64_t blocked_signals;
  uint64_t pending_signals;
  uint64_t awaited_signals;                   // By sigwait.
  std::optional<uint64_t> saved_signal_mask;  // While a call such as ppoll replaces the mask.
  alignas(16) std::array<char, 48> interrupted_request;
  uint64_t remaining_sleep_ns;   // Of the last sleep that a signal has interrupted.
  AddressRange alternate_stack;  // From sigaltstack, or empty.
  // The files of its FileReference objects, which the end of its process must release.
  std::array<OpenFile*, 8> held_files;
  // The robust mutexes that it holds, for exec. Unused elements are null.
  std::array<pthread_mutex_t*, 16> held_robust_mutexes;
  uint32_t held_file_count;
  ProcessId process;
  std::optional<ProcessId> awaited_lock_owner;  // While it waits for a record lock of that process.
  int child_selector;  // While it waits for a child, the first argument of wait4.
  uint32_t used_port_count;
  uint32_t command_count;
  uint32_t command_reading_count;
  uint32_t change_count;          // See create_change_id in faults/durability.h.
  bool is_interrupted;            // Its next step runs its signal handlers.
  bool is_before_call;            // See Interruption::kBeforeCall.
  bool is_in_cancellation_point;  // See libc/cancellation_points.h.
  bool is_direct_call;            // The current read, write or close is not one of libc's streams.
  bool has_made_step;             // In the current call.
  bool is_waiting;
  bool has_untracked_robust_mutex;  // held_robust_mutexes has been full.
  bool has_fork_step;  // It has made the step of a fork, and has not reached the system call.
  bool is_resolving_name;
  bool may_probe_ring;  // It has created an epoll instance, and libuv's probe has not followed yet.
  Message message;
  // Keeps large temporary data off the stack. The alignment suits files with O_DIRECT.
  alignas(512) std::array<char, 4 * kPageSize> buffer;
};

inline KernelThread& get_kernel_thread(ThreadId thread = current_thread_id) {
  return *to_pointer<KernelThread>(kKernelArenas.get_slot(thread).begin);
}

// Returns zeroed memory.
void* allocate_memory(uint64_t size);

template <typename Type, typename... Arguments>
Type* create_object(const Arguments&... arguments) {
  return new (allocate_memory(sizeof(Type))) Type{arguments...};
}

std::string_view duplicate_text(std::string_view text);

// Memory for at most kMaxBufferSize bytes of data, which a thread reuses once its arena is large.
uint8_t* allocate_buffer(uint64_t size, bool is_zeroed);
void free_buffer(uint8_t* buffer, uint64_t size);

// Returns the thread's message, reset to `text`.
Message& begin_message(std::string_view text);

[[noreturn]] void report_crash(const Message& cause);

// Ends the schedule as blocked. `feature` names what the model lacks.
[[noreturn]] void refuse_feature(const char* feature);
[[noreturn]] inline void refuse_feature(const Message& feature) {
  refuse_feature(feature.characters.data());
}

// Removes `node`, if present, from the list that starts at `head` and is linked by `next`.
template <typename Node>
void remove_node(Node*& head, const Node* node, Node* Node::*next) {
  Node** link = &head;
  while (*link != nullptr && *link != node) link = &((*link)->*next);
  if (*link != nullptr) *link = node->*next;
}

}  // namespace heddle::runtime
