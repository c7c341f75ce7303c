// Sets the marks of a loop's strided accesses as ranges, after the loop has run without them.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "runtime/host/shadow/range_marks.h"

namespace heddle::runtime {

// The accesses of a loop that each iteration makes at `stride` bytes from the previous one's.
struct StridedAccesses {
  static constexpr size_t kMaxPointerCount = 8;

  struct Pointer {
    int32_t stride;
    // The bytes that an iteration may access, and the union of their marks.
    int32_t begin_offset;
    int32_t end_offset;
    uint8_t marks;
  };

  struct Access {
    uint32_t pointer_index;
    int32_t offset;
    uint32_t size;
    uint8_t marks;  // kInput and kWritten exclude each other.
  };

  std::vector<Pointer> pointers;
  std::vector<Access> accesses;  // In program order.
  // Have the same bytes and marks as `accesses`. Each is at least as large as its stride.
  std::vector<Access> streams;
  bool has_other_writes = false;  // The loop marks those as it runs.
};

// Between start_loop and finish_loop, the guest may run the prepared iterations.
class StridedMarker {
 public:
  bool is_active() const { return loop_ != nullptr; }
  // `addresses` are the values of the pointers in the first iteration.
  void start_loop(const StridedAccesses& loop, std::span<const uint64_t> addresses);

  // Touches the pages of up to `max_count` further iterations, and returns their number. They make
  // no checked access to `excluded`.
  uint64_t prepare_iterations(uint64_t max_count, AddressRange excluded);

  // Marks all but the last `skipped_count` prepared iterations, and the first `access_count`
  // accesses of the next.
  void finish_loop(uint64_t skipped_count = 0, size_t access_count = 0);

 private:
  // The bytes of a page that had kTouched in the shadow when a read stream reached it.
  struct TouchedBytes {
    uint64_t page;
    std::array<uint64_t, kLinesPerPage> masks;
  };

  AddressRange get_range(const StridedAccesses::Access& access, uint64_t first_iteration,
                         uint64_t iteration_count) const;
  AddressRange get_pointer_range(uint32_t index, uint64_t iteration_count) const;
  void prepare_pages(uint32_t index, AddressRange range);
  AddressRange get_input_range(const StridedAccesses::Access& stream,
                               uint64_t iteration_count) const;
  void mark_accessed_range(AddressRange range, uint8_t marks) const;

  const StridedAccesses* loop_ = nullptr;
  std::array<uint64_t, StridedAccesses::kMaxPointerCount> addresses_{};
  std::array<uint64_t, StridedAccesses::kMaxPointerCount> last_pages_{};  // That are prepared.
  uint64_t prepared_count_ = 0;
  std::vector<TouchedBytes> touched_bytes_;
};

// Null unless the process has a translator.
extern StridedMarker* strided_marker;

}  // namespace heddle::runtime
