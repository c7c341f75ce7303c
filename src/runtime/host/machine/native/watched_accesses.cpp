#include "runtime/host/machine/native/watched_accesses.h"

#include <map>
#include <set>
#include <span>
#include <tuple>

#include "runtime/guest/state.h"
#include "runtime/host/machine/native/helpers.h"

namespace heddle::runtime {
namespace {

// Later repetitions of an access in one segment are not reported, so an endless loop stays fast.
constexpr uint32_t kMaxReportedRepetitionCount = 1 << 17;
// A loop over a table has many accesses. After this many repetitions of all of them, the limit
// falls.
constexpr uint64_t kLongSegmentRepetitionCount = 1 << 20;
constexpr uint32_t kMaxLateRepetitionCount = 16;
// Each stack can add findings, and too many findings block a schedule.
constexpr size_t kMaxReportedStackCount = 256;

uint64_t segment_repetition_count = 0;
// Of the segment's last access below a coroutine's stack, or 0.
uint64_t coroutine_stack_pointer = 0;

struct Repetitions {
  uint32_t count = 0;
  std::set<uint32_t> stack_groups;
};

// The key is the start, the end and the kind of an access.
using RepetitionTable = std::map<std::tuple<uint64_t, uint64_t, AccessKind>, Repetitions>;

RepetitionTable& get_repetition_table() {
  static auto* const kTable = new RepetitionTable;
  return *kTable;
}

ThreadId get_running_thread() { return get_attached_scheduler().get_progress().previous_thread; }

StackReader& get_stack_reader() {
  return get_attached_scheduler().get_detector().get_stack_reader();
}

// Reports the access if `is_reportable` accepts its trace, and the segment has not reported it with
// that stack. Returns false if the access has reached one of the limits above.
bool report_once_per_stack(AccessKind kind, AddressRange range, const Context& context,
                           auto is_reportable) {
  Repetitions& repetitions = get_repetition_table()[{range.begin, range.end, kind}];
  const uint32_t max_count = segment_repetition_count < kLongSegmentRepetitionCount
                                 ? kMaxReportedRepetitionCount
                                 : kMaxLateRepetitionCount;
  if (repetitions.count >= max_count || repetitions.stack_groups.size() == kMaxReportedStackCount) {
    return false;
  }
  ++segment_repetition_count;
  ++repetitions.count;
  const StackTable::KnownTrace& stack =
      get_stack_reader().read_trace(get_running_thread(), context);
  const uint32_t group = get_stack_reader().get_table().get_group(stack.index);
  if (repetitions.stack_groups.insert(group).second && is_reportable(stack.trace)) {
    get_attached_scheduler().report_watched_access(kind, range, context);
  }
  return true;
}

// After a free or another lifetime event in `range`, a repeated access can give a new finding.
void erase_repetitions(AddressRange range) {
  RepetitionTable& table = get_repetition_table();
  for (auto entry = table.lower_bound({range.begin - HEDDLE_MAX_CALLBACK_SIZE, 0, {}});
       entry != table.end() && std::get<0>(entry->first) < range.end;) {
    entry = std::get<1>(entry->first) > range.begin ? table.erase(entry) : std::next(entry);
  }
}

// r11 holds the callback's mark above its size.
WatchedAccess decode_callback_access(const ScratchRegisters& registers) {
  return {.kind = registers.r11 >> 8 == kCheckedRead ? AccessKind::kRead : AccessKind::kWrite,
          .range = {registers.rdi, registers.rdi + (registers.r11 & 0xff)}};
}

}  // namespace

void enable_repeated_callbacks() {
  for (uint8_t& marks : heddle_callback_marks) {
    if (marks != 0) marks |= kNeedsNoReport;
  }
}

void clear_reported_accesses() {
  get_repetition_table().clear();
  segment_repetition_count = coroutine_stack_pointer = 0;
}

void report_helper_access(AccessKind kind, AddressRange range, const Context& context) {
  if (kind != AccessKind::kRead && kind != AccessKind::kWrite) erase_repetitions(range);
  get_attached_scheduler().report_watched_access(kind, range, context);
}

void check_returned_frame(AccessKind kind, AddressRange range, const Context& context) {
  PageTracker::PageStatus& status = page_tracker->statuses[range.begin / kPageSize];
  status.has_use_after_free = true;
  if (!status.is_watched || context.rsp == coroutine_stack_pointer) return;
  const auto is_below_all_frames = [&](const StackTrace& trace) {
    if (trace.stack_pointers.empty()) return false;
    const bool is_whole =
        trace.addresses.size() == kMaxFrameCount
            ? unwinds_to_stack_end(get_running_thread(), context)
            : is_whole_trace(get_thread_area(get_running_thread(), context), trace);
    if (!is_whole) coroutine_stack_pointer = context.rsp;
    return is_whole && range.begin < std::ranges::min(trace.stack_pointers);
  };
  report_once_per_stack(
      kind == AccessKind::kRead ? AccessKind::kReadAfterReturn : AccessKind::kWriteAfterReturn,
      range, context, is_below_all_frames);
}

extern "C" {

void heddle_on_watched_access(const ScratchRegisters* registers) {
  const auto [kind, stack_index, range] = decode_callback_access(*registers);
  if (!guest_configuration.has_race_rules) {
    get_attached_scheduler().report_watched_access(kind, range, get_helper_caller());
  } else if (report_once_per_stack(kind, range, get_helper_caller(),
                                   [](const StackTrace& /*trace*/) { return true; })) {
    for (uint8_t& marks : std::span(get_shadow(range.begin), range.size()))
      marks &= ~kNeedsNoReport;
  }
}

void heddle_on_access_below_stack_pointer(const ScratchRegisters* registers) {
  const WatchedAccess access = decode_callback_access(*registers);
  check_returned_frame(access.kind, access.range, get_helper_caller());
}
}

}  // namespace heddle::runtime
