#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/abi/address_space.h"

namespace heddle::runtime {

// The `value` of a kFileOperation with WaitMode::kTry. With another mode, the operation blocks
// until its thread is woken, and `value` points to text that says what the thread waits for.
enum class KernelCommand : uint8_t {
  kCall,          // The step of a system call. The guest applies its effect.
  kUpdateCount,   // The step before uninstrumented code changes the reference count at the object.
  kWake,          // Wakes the thread `operand`, which waits on the object.
  kReadTime,      // Returns the virtual time, rounded down to a multiple of kFileTimeTickNs.
  kFindThread,    // Returns the lowest unfinished thread from `operand` up.
  kCountThreads,  // Returns the number of threads, finished ones included.
  kResetStream,   // The FILE at the object is a new stream.
  // A call of stdio on that FILE. Returns StreamReplyFlag values. `operand` is 1 if the stream is
  // exposed: another thread has opened it, or its opener has created a thread since then.
  kUseStream,

  // For the remaining commands, the object is an inode, and `value` and `operand` hold a
  // FileAccess.
  kChangeFile,  // Returns the same as kReadTime.
  // Orders the thread after the changes that it sees. Returns the number of page boundaries at
  // which a read can tear.
  kObserveFile,
  kTearRead,  // Tears that read at the boundary with the index `old_size`. Returns an
              // UnwrittenPart.
};

enum StreamReplyFlag : uint8_t {
  kSharedStreamFlag = 1,  // Several threads have used the stream.
  // The thread's calls need no command until it creates a thread or another one uses the stream.
  kUnscheduledCallsFlag = 2,
};

inline constexpr uint64_t kFileTimeTickNs = 4'000'000;

// What a call changes or observes, apart from bytes.
enum FileProperty : uint8_t {
  kSizeProperty = 1,
  kAttributeProperty = 2,    // The mode, the times and the block count.
  kMappedStoreProperty = 4,  // The stores to mappings that have ended.
};

struct FileAccess {
  KernelCommand command : 8;
  uint8_t properties : 7;       // FileProperty values.
  bool can_tear : 1;            // The call is a read or a write, which Linux performs page by page.
  uint64_t saved_address : 48;  // Of the former bytes at get_saved_offsets(), if a write can tear.
  uint64_t old_size;            // Before a change.
  AddressRange offsets;

  // A torn read sees the first page of a write, so the former bytes of that page are not needed.
  AddressRange get_saved_offsets() const {
    const uint64_t begin = align_up(offsets.begin + 1, kPageSize);
    return {begin, std::max(begin, std::min(offsets.end, old_size))};
  }
};

// The saved bytes of a write stay intact if it is the thread's last that has any, or if they and
// those of the thread's later writes take at most this size.
inline constexpr uint64_t kMaxSavedSize = 256 * 1024;

// The part of a torn read that the write has not reached.
struct UnwrittenPart {
  uint64_t saved_address : 56;
  uint64_t is_at_end : 8;  // The file ends after this part.
  uint32_t distance;       // From the start of the read.
  uint32_t size;
};

}  // namespace heddle::runtime
