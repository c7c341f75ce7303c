// Compares the marks of random strided loops with those of their single accesses.

#include "runtime/host/shadow/strided_marks.h"

#include <gtest/gtest.h>

#include <random>

#include "runtime/host/shadow/collector.h"
#include "runtime/host/shadow/monitored_code.h"

namespace heddle::runtime {

MonitorMarking monitor_marking = MonitorMarking::kOff;

namespace {

constexpr AddressRange kArena{kHeaps.begin + kMebibyte, kHeaps.begin + kMebibyte + 16 * kPageSize};
constexpr uint8_t kReadMarks = kTouched | kInput | kCheckedRead;
constexpr uint8_t kWriteMarks = kTouched | kWritten | kCheckedWrite;

class RandomLoop {
 public:
  RandomLoop(uint64_t seed, bool has_overlap) : random_(seed) {
    loop_.has_other_writes = has_overlap && draw_number(2) == 0;
    const int32_t common_stride = draw_stride();
    for (uint32_t index = 0, count = 1 + draw_number(3); index < count; ++index) {
      // Without overlap between different strides, the order of the accesses is known.
      const int32_t stride = has_overlap && draw_number(2) == 0 ? draw_stride() : common_stride;
      const uint32_t size = std::abs(stride) + (has_overlap ? draw_number(2) * 3 : 0);
      const uint8_t marks = draw_number(2) == 0 ? kReadMarks : kWriteMarks;
      loop_.pointers.push_back({stride, 0, static_cast<int32_t>(size), marks});
      loop_.accesses.push_back({index, 0, size, marks});
      const uint64_t offset =
          has_overlap ? draw_number(64) : size * (3 * draw_number(8) + index % 3);
      addresses_.push_back(kArena.begin + kArena.size() / 2 - 100 + offset);
    }
    loop_.streams = loop_.accesses;
  }

  // Runs the loop with a StridedMarker, and returns the marks that its accesses should have.
  std::vector<uint8_t> run_loop() {
    mark_access(draw_range(600), draw_number(2) == 0 ? kReadMarks : kWriteMarks);
    StridedMarker marker;
    marker.start_loop(loop_, addresses_);
    const uint64_t iteration_count = draw_number(2) == 0 ? draw_number(40) : draw_number(1200);
    const size_t last_access_count = draw_number(loop_.accesses.size() + 1);
    uint64_t prepared_count = 0;
    for (uint64_t iteration = 0; iteration <= iteration_count; ++iteration) {
      if (iteration == prepared_count) {
        prepared_count += marker.prepare_iterations(1 + draw_number(2000), {});
      }
      const size_t count = iteration < iteration_count ? loop_.accesses.size() : last_access_count;
      for (const StridedAccesses::Access& access : std::span(loop_.accesses).first(count)) {
        const uint32_t index = access.pointer_index;
        const uint64_t begin = addresses_[index] + iteration * loop_.pointers[index].stride;
        EXPECT_GE(get_page_flag((begin + access.size - 1) / kPageSize),
                  get_required_flag(access.marks));
        expect_access({begin, begin + access.size}, access.marks);
      }
      if (loop_.has_other_writes && draw_number(16) == 0) mark_access(draw_range(8), kWriteMarks);
    }
    marker.finish_loop(prepared_count - iteration_count, last_access_count);
    return expected_marks_;
  }

 private:
  uint32_t draw_number(uint64_t limit) { return random_() % limit; }

  int32_t draw_stride() {
    constexpr std::array kStrides{1, -1, 3, 8, -8, 24};
    return kStrides[draw_number(kStrides.size())];
  }

  AddressRange draw_range(uint64_t max_size) {
    const uint64_t begin = kArena.begin + kArena.size() / 2 - 500 + draw_number(1000);
    return {begin, begin + 1 + draw_number(max_size)};
  }

  void mark_access(AddressRange range, uint8_t marks) {
    mark_range(range, marks);
    expect_access(range, marks);
  }

  void expect_access(AddressRange range, uint8_t marks) {
    for (uint8_t& byte :
         std::span(expected_marks_).subspan(range.begin - kArena.begin, range.size())) {
      byte |= (byte & kTouched) != 0 ? marks & ~kInput : marks;
    }
  }

  std::mt19937_64 random_;
  StridedAccesses loop_;
  std::vector<uint64_t> addresses_;
  std::vector<uint8_t> expected_marks_ = std::vector<uint8_t>(kArena.size());
};

// A read of a byte that is also written has no kCheckedRead.
std::vector<uint8_t> collect_marks() {
  static AccessCollector collector;
  collector.collect_marks({});
  std::vector<uint8_t> marks(kArena.size());
  const auto add_marks = [&](uint64_t page, const ByteSet& bytes, uint8_t mark) {
    bytes.for_each_line([&](uint64_t line, uint64_t mask) {
      for_each_bit(mask, [&](uint64_t byte) {
        marks.at(page * kPageSize + line * kLineSize + byte - kArena.begin) |= mark;
      });
    });
  };
  for (const PageEffect& effect : collector.get_effects()) {
    add_marks(effect.touched.page, effect.input, kInput);
    add_marks(effect.touched.page, effect.written, kWritten);
  }
  for (const PageAccess& access : collector.get_accesses()) {
    for (uint64_t page = access.page; page < access.get_pages().end; ++page) {
      add_marks(page, access.bytes,
                access.kind == AccessKind::kRead ? kCheckedRead : kCheckedWrite);
    }
  }
  return marks;
}

void check_random_loops(bool has_overlap) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    const std::vector<uint8_t> expected_marks = RandomLoop(seed, has_overlap).run_loop();
    const std::vector<uint8_t> marks = collect_marks();
    for (size_t offset = 0; offset < marks.size(); ++offset) {
      uint8_t expected = expected_marks[offset] & ~kTouched;
      if ((expected & kCheckedWrite) != 0) expected &= ~kCheckedRead;
      // A written byte may be an input needlessly.
      if (has_overlap && (expected & kWritten) != 0) expected |= marks[offset] & kInput;
      if (marks[offset] == expected) continue;
      ASSERT_EQ(marks[offset], expected) << "seed " << seed << ", offset " << offset;
    }
  }
}

TEST(StridedMarkerTest, MarksStreamsOfOneStrideExactly) { check_random_loops(false); }

TEST(StridedMarkerTest, LosesNoMarkOfOverlappingAccesses) { check_random_loops(true); }

}  // namespace
}  // namespace heddle::runtime
