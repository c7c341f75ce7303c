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
// A step count of 0 marks a span of deviations. Its first varint has these fields instead.
// A kind above kKindMask is stored as 0, and follows as a varint. Such a span always has an offset,
// since a zero byte would end the spans of the record.
constexpr uint64_t kKindMask = 7;
constexpr uint64_t kDeviationOffsetBit = 8;

constexpr size_t kMaxEncodedSpanBytes = 4 * kMaxVarintBytes + size_t{2} * (ThreadSet::kEnd + 1);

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

using IndexBuffer = std::array<uint16_t, ThreadSet::kEnd>;

// Returns the members of exactly one of the sets, in `buffer`.
std::span<const uint16_t> list_differences(const ThreadSet& left, const ThreadSet& right,
                                           IndexBuffer& buffer) {
  size_t count = 0;
  for (size_t index = 0; index < left.words.size(); ++index) {
    for (uint64_t word = left.words[index] ^ right.words[index]; word != 0; word &= word - 1) {
      buffer[count++] = index * 64 + std::countr_zero(word);
    }
  }
  return {buffer.data(), count};
}

char* write_thread_span(char* output, const SwitchPointSpan& span, uint64_t next_step,
                        std::span<const uint16_t> changes) {
  const uint64_t gap = span.first_step - next_step;
  const uint64_t head = uint64_t{span.step_count} << kStepCountShift |
                        std::min(changes.size(), kIntervalChange) << kChangeShift |
                        (gap > 0 ? kGapBit : 0) | (span.is_preemption ? kPreemptionBit : 0);
  output = write_varint(output, head);
  if (gap > 0) output = write_varint(output, gap);
  if (changes.size() >= kIntervalChange) return write_intervals(output, changes);
  for (const uint16_t thread : changes) output = write_varint(output, thread + 1);
  return output;
}

// The step is at least next_step - 1, so its offset is never 0.
char* write_deviation_span(char* output, const SwitchPointSpan& span, uint64_t next_step,
                           std::span<const uint16_t> indexes) {
  const auto kind = static_cast<uint64_t>(span.kind);
  const bool has_offset = span.first_step != next_step || kind > kKindMask;
  output =
      write_varint(output, (kind > kKindMask ? 0 : kind) | (has_offset ? kDeviationOffsetBit : 0));
  if (kind > kKindMask) output = write_varint(output, kind);
  if (has_offset) output = write_varint(output, uint64_t{span.first_step} + 2 - next_step);
  if (indexes.back() == indexes.size() - 1) return write_varint(output, indexes.size() + 1);
  return write_intervals(write_varint(output, 1), indexes);
}

// Storage nodes decode every span of every record. The sets are outside this class, so that all its
// members can stay in registers.
class SpanDecoder {
 public:
  SpanDecoder(std::string_view bytes, const Prefix& prefix)
      : reader_(bytes), next_step_(get_first_unforced_step(prefix)) {}

  // Calls visit(span, alternative_count) for each span.
  void visit_spans(const Prefix& prefix, auto visit) {
    SpanOrderChecker deviation_order(prefix);
    SwitchPointSpan threads;
    int thread_count = 0;
    while (!reader_.empty()) {
      const uint64_t head = reader_.read_varint();
      if (head >> kStepCountShift != 0) {
        thread_count += read_thread_span(head, threads);
        require_valid(thread_count > 0, "a span has no alternatives");
        visit(threads, thread_count);
        continue;
      }
      SwitchPointSpan deviations{.step_count = 1, .is_preemption = true};
      const int index_count = read_deviation_span(head, deviations);
      require_valid(next_step_ < UINT32_MAX &&
                        next_step_ >= threads.first_step + threads.step_count &&
                        deviation_order.add_span(deviations),
                    "a span of deviations is invalid or out of order");
      visit(deviations, index_count);
    }
  }

 private:
  // The following return the change of the number of alternatives.
  int read_thread_span(uint64_t head, SwitchPointSpan& span) {
    const uint64_t gap = (head & kGapBit) != 0 ? reader_.read_varint() : 0;
    const uint64_t first_step = next_step_ + gap;
    next_step_ = first_step + (head >> kStepCountShift);
    require_valid((gap | next_step_) <= UINT32_MAX && first_step >= min_thread_step_,
                  "a span has invalid steps");
    span.first_step = first_step;
    span.step_count = next_step_ - first_step;
    span.is_preemption = (head & kPreemptionBit) != 0;

    const uint64_t change = (head >> kChangeShift) & kIntervalChange;
    if (change == kIntervalChange) return read_intervals(span.alternatives);
    int difference = 0;
    if (change >= 1) difference += read_thread(span.alternatives);
    if (change == 2) difference += read_thread(span.alternatives);
    return difference;
  }

  int read_deviation_span(uint64_t head, SwitchPointSpan& span) {
    uint64_t kind = head & kKindMask;
    if (kind == 0) {
      kind = reader_.read_varint();
      require_valid(kind > kKindMask && kind < kChoiceKindNames.size(),
                    "a span has an invalid kind");
    }
    if ((head & kDeviationOffsetBit) != 0) next_step_ += reader_.read_varint() - 2;
    span.first_step = next_step_;
    span.kind = static_cast<ChoiceKind>(kind);
    const uint64_t index_count = reader_.read_varint() - 1;
    return index_count == 0 ? read_intervals(span.alternatives)
                            : toggle_interval(span.alternatives, 0, index_count);
  }

  int read_thread(ThreadSet& alternatives) {
    const uint64_t index = reader_.read_varint() - 1;
    require_valid(index < ThreadSet::kEnd, "a span names an invalid alternative");
    const uint64_t word = alternatives.words[index / 64] ^= uint64_t{1} << (index % 64);
    return static_cast<int>(word >> (index % 64) & 1) * 2 - 1;
  }

  int read_intervals(ThreadSet& alternatives) {
    int difference = 0;
    for (uint64_t count = reader_.read_varint(); count > 0; --count) {
      const uint64_t first_index = reader_.read_varint() - 1;
      difference += toggle_interval(alternatives, first_index, reader_.read_varint());
    }
    return difference;
  }

  static int toggle_interval(ThreadSet& alternatives, uint64_t index, uint64_t count) {
    require_valid(index < ThreadSet::kEnd && count <= ThreadSet::kEnd - index,
                  "a span names an invalid alternative");
    auto difference = static_cast<int>(count);
    for (uint64_t bit_count = 0; count > 0; index += bit_count, count -= bit_count) {
      bit_count = std::min(count, 64 - index % 64);
      const uint64_t mask = ~uint64_t{0} >> (64 - bit_count) << (index % 64);
      uint64_t& word = alternatives.words[index / 64];
      for (uint64_t removed = word & mask; removed != 0; removed &= removed - 1) difference -= 2;
      word ^= mask;
    }
    return difference;
  }

  BinaryReader reader_;
  uint64_t next_step_;  // The step of the last deviation span, or the end of a later thread span.
  const uint64_t min_thread_step_ = next_step_;
};

}  // namespace

std::string_view encode_spans(std::span<const SwitchPointSpan> spans, const Prefix& prefix,
                              std::string& buffer) {
  static constexpr ThreadSet kEmptySet;
  const ThreadSet* previous_threads = &kEmptySet;
  SpanOrderChecker order(prefix);
  uint64_t next_step = get_first_unforced_step(prefix);
  size_t size = 0;
  IndexBuffer indexes;
  for (const SwitchPointSpan& span : spans) {
    if (!order.add_span(span)) {
      throw Error(ErrorCode::kInternal, "the record of " + format_prefix(prefix) +
                                            " has an invalid switch point at step " +
                                            std::to_string(span.first_step));
    }
    if (buffer.size() < size + kMaxEncodedSpanBytes) buffer.resize(2 * size + kMaxEncodedSpanBytes);
    char* output = buffer.data() + size;
    if (span.kind == ChoiceKind::kThread) {
      output = write_thread_span(output, span, next_step,
                                 list_differences(span.alternatives, *previous_threads, indexes));
      next_step = uint64_t{span.first_step} + span.step_count;
      previous_threads = &span.alternatives;
    } else {
      output = write_deviation_span(output, span, next_step,
                                    list_differences(span.alternatives, kEmptySet, indexes));
      next_step = span.first_step;
    }
    size = output - buffer.data();
  }
  return {buffer.data(), size};
}

[[gnu::flatten]] void decode_spans(std::string_view bytes, const Prefix& prefix, ChildFilter filter,
                                   std::vector<SwitchPointSpan>& spans) {
  spans.clear();
  if (filter.empty()) return;
  SpanDecoder(bytes, prefix).visit_spans(prefix, [&](const SwitchPointSpan& span, int) {
    if (span.is_preemption ? filter.preemptions : filter.free_switches) spans.push_back(span);
  });
}

[[gnu::flatten]] ChildCounts count_encoded_children(std::string_view bytes, const Prefix& prefix) {
  uint64_t total_count = 0;
  uint64_t preemption_count = 0;
  SpanDecoder(bytes, prefix)
      .visit_spans(prefix, [&](const SwitchPointSpan& span, int alternative_count) {
        const uint64_t child_count = uint64_t{span.step_count} * alternative_count;
        total_count += child_count;
        preemption_count += span.is_preemption ? child_count : 0;
      });
  return {total_count - preemption_count, preemption_count};
}

}  // namespace heddle
