#include "search/chunk/span_codec.h"

#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

// The fields of a span's first varint.
constexpr uint64_t kPreemptionBit = 1;
constexpr uint64_t kGapBit = 2;
constexpr int kChangeShift = 2;
constexpr int kStepCountShift = 4;
// The change field is the number of threads that enter or leave the alternatives, or this value if
// the change is a list of intervals.
constexpr uint64_t kIntervalChange = 3;

constexpr size_t kMaxEncodedSpanBytes = 3 * kMaxVarintBytes + size_t{2} * (ThreadSet::kEnd + 1);

uint64_t get_first_unforced_step(const Prefix& prefix) {
  return prefix.empty() ? 0 : uint64_t{prefix.back().step} + 1;
}

// Writes the interval count, then the first thread plus 1 and the length of each interval.
char* write_intervals(char* output, std::span<const uint16_t> threads) {
  size_t interval_count = 1;
  for (size_t index = 1; index < threads.size(); ++index) {
    interval_count += threads[index] != threads[index - 1] + 1 ? 1 : 0;
  }
  output = write_varint(output, interval_count);
  for (size_t begin = 0, end = 1; begin < threads.size(); begin = end++) {
    while (end < threads.size() && threads[end] == threads[end - 1] + 1) ++end;
    output = write_varint(write_varint(output, threads[begin] + 1), end - begin);
  }
  return output;
}

class SpanDecoder {
 public:
  SpanDecoder(std::string_view bytes, const Prefix& prefix)
      : reader_(bytes), next_step_(get_first_unforced_step(prefix)) {}

  // Returns false at the end of the input.
  [[gnu::always_inline]] bool read_span() {
    if (reader_.empty()) return false;
    const uint64_t head = reader_.read_varint();
    const uint64_t gap = (head & kGapBit) != 0 ? reader_.read_varint() : 0;
    step_count_ = head >> kStepCountShift;
    next_step_ += gap + step_count_;
    require_valid(step_count_ > 0 && (gap | next_step_) <= UINT32_MAX, "a span has invalid steps");
    is_preemption_ = (head & kPreemptionBit) != 0;

    const uint64_t change = (head >> kChangeShift) & kIntervalChange;
    if (change == kIntervalChange) {
      for (uint64_t count = reader_.read_varint(); count > 0; --count) {
        uint64_t thread = reader_.read_varint() - 1;
        for (uint64_t length = reader_.read_varint(); length > 0; --length) toggle_thread(thread++);
      }
    } else {
      for (uint64_t count = change; count > 0; --count) toggle_thread(reader_.read_varint() - 1);
    }
    require_valid(alternative_count_ > 0, "a span has no alternatives");
    return true;
  }

  bool is_preemption() const { return is_preemption_; }
  uint64_t get_child_count() const { return step_count_ * alternative_count_; }
  SwitchPointSpan get_span() const {
    return {static_cast<uint32_t>(next_step_ - step_count_), static_cast<uint32_t>(step_count_),
            alternatives_, is_preemption_};
  }

 private:
  void toggle_thread(uint64_t thread) {
    require_valid(thread < ThreadSet::kEnd, "a span names an invalid thread");
    alternative_count_ += alternatives_.contains(thread) ? -1 : 1;
    alternatives_.words[thread / 64] ^= uint64_t{1} << (thread % 64);
  }

  BinaryReader reader_;
  uint64_t next_step_;
  uint64_t step_count_ = 0;
  int alternative_count_ = 0;
  bool is_preemption_ = false;
  ThreadSet alternatives_;
};

}  // namespace

std::string_view encode_spans(std::span<const SwitchPointSpan> spans, const Prefix& prefix,
                              std::string& buffer) {
  static constexpr ThreadSet kNoThreads;
  const ThreadSet* previous = &kNoThreads;
  uint64_t next_step = get_first_unforced_step(prefix);
  size_t size = 0;
  std::array<uint16_t, ThreadSet::kEnd> changes;
  for (const SwitchPointSpan& span : spans) {
    if (span.first_step < next_step || span.step_count == 0 || span.alternatives.empty()) {
      throw Error(ErrorCode::kInternal, "the record of " + format_prefix(prefix) +
                                            " has an invalid switch point at step " +
                                            std::to_string(span.first_step));
    }
    uint64_t change_count = 0;
    for (size_t index = 0; index < previous->words.size(); ++index) {
      for (uint64_t word = span.alternatives.words[index] ^ previous->words[index]; word != 0;
           word &= word - 1) {
        changes[change_count++] = index * 64 + std::countr_zero(word);
      }
    }
    if (buffer.size() < size + kMaxEncodedSpanBytes) buffer.resize(2 * size + kMaxEncodedSpanBytes);
    const uint64_t gap = span.first_step - next_step;
    const uint64_t head = uint64_t{span.step_count} << kStepCountShift |
                          std::min(change_count, kIntervalChange) << kChangeShift |
                          (gap > 0 ? kGapBit : 0) | (span.is_preemption ? kPreemptionBit : 0);
    char* output = write_varint(buffer.data() + size, head);
    if (gap > 0) output = write_varint(output, gap);
    const std::span<const uint16_t> threads(changes.data(), change_count);
    if (change_count >= kIntervalChange) {
      output = write_intervals(output, threads);
    } else {
      for (const uint16_t thread : threads) output = write_varint(output, thread + 1);
    }
    size = output - buffer.data();
    next_step = uint64_t{span.first_step} + span.step_count;
    previous = &span.alternatives;
  }
  return {buffer.data(), size};
}

void decode_spans(std::string_view bytes, const Prefix& prefix, ChildFilter filter,
                  std::vector<SwitchPointSpan>& spans) {
  spans.clear();
  if (filter.empty()) return;
  for (SpanDecoder decoder(bytes, prefix); decoder.read_span();) {
    if (decoder.is_preemption() ? filter.preemptions : filter.free_switches) {
      spans.push_back(decoder.get_span());
    }
  }
}

ChildCounts count_encoded_children(std::string_view bytes, const Prefix& prefix) {
  ChildCounts counts;
  for (SpanDecoder decoder(bytes, prefix); decoder.read_span();) {
    (decoder.is_preemption() ? counts.preemption_count : counts.free_switch_count) +=
        decoder.get_child_count();
  }
  return counts;
}

}  // namespace heddle
