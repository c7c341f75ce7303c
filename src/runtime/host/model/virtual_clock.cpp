#include "runtime/host/model/virtual_clock.h"

namespace heddle::runtime {
namespace {

constexpr int64_t kMinIdleThreshold = 8;
constexpr int64_t kReadingsPerDoubling = 64;
constexpr int64_t kMaxExactSleepCount = 1024;
constexpr uint64_t kRecentAccessLimit = 1000;

// A program that times this many accesses may divide by the result, in milliseconds.
constexpr uint64_t kTimedWorkAccessCount = 500'000;
constexpr uint64_t kTimedWorkDurationNs = 1'000'000;

// Readings grow once their weight is that of max_steps / kExactReadingDivisor ordinary ones. Short
// iterations of the only thread are cheap and have no switch points, so their weight is 1.
constexpr int64_t kReadingWeight = 16;
constexpr int64_t kExactReadingDivisor = 1000;
constexpr int64_t kWeightPerDoubling = 16 * kReadingWeight;

constexpr int64_t kShortIdleReadingDivisor = 16;
// A loop that waits for less than this time needs no short readings.
constexpr uint64_t kMaxGrownLoopDurationNs = 128'000'000;

}  // namespace

void VirtualClock::apply_settings(const ScheduleSettings& settings) {
  max_steps_ = std::max(settings.max_steps, ScheduleSettings().max_steps);
  idle_threshold_ = std::max<int64_t>(settings.max_loop_iterations, kMinIdleThreshold);
}

void VirtualClock::add_reading(const Reading& reading, uint64_t max_duration_ns) {
  State& state = undo_log_.modify(state_);
  is_loop_probed_ = may_be_in_bounded_loop(reading);
  // CounterProbe needs one more long reading.
  uint64_t duration_ns =
      get_probed_reading_count() > 1 ? kMinReadingDurationNs : grow_reading_duration_ns(reading);
  if (reading.access_count >= kTimedWorkAccessCount && !keeps_readings_short_)
    duration_ns = std::max(duration_ns, kTimedWorkDurationNs);
  duration_ns = std::min(duration_ns, max_duration_ns);
  state.time_ns += duration_ns;
  state.cpu_time_ns += duration_ns;
  state.recent_access_budget = kRecentAccessLimit;
  undo_log_.modify(thread_cpu_times_ns_[reading.thread]) += duration_ns;
}

void VirtualClock::advance_to(uint64_t time_ns) {
  State& state = undo_log_.modify(state_);
  state.time_ns = time_ns;
  state.recent_access_budget = 0;
  // A loop that sleeps may measure its sleeps, so its readings grow only if it is long.
  if (++state.idle_sleep_count <= kMaxExactSleepCount) state.idle_step_count = 0;
}

bool VirtualClock::may_be_in_bounded_loop(const Reading& reading) {
  if (!reading.is_repeated || !has_recent_reading()) {
    loop_begin_ns_ = state_.time_ns;
    short_reading_count_ = 0;
    is_loop_waiting_ = false;
  }
  if (state_.time_ns < loop_begin_ns_ + kMaxGrownLoopDurationNs || is_loop_waiting_ ||
      with_waiting_loop_.contains(reading.thread)) {
    return false;
  }
  if (++short_reading_count_ == max_steps_ / kShortIdleReadingDivisor) {
    undo_log_.insert_thread(with_waiting_loop_, reading.thread);
  }
  if (state_.idle_step_count == 0) series_begin_ns_ = state_.time_ns;
  return true;
}

// The caller has saved state_ in the undo log.
uint64_t VirtualClock::grow_reading_duration_ns(const Reading& reading) {
  if (state_.idle_step_count != 0 && reading.is_repeated) {
    ++repeated_reading_count_;
  } else {
    if (++state_.idle_step_count == 1) ++state_.idle_series_number;
    IdleSteps& steps = undo_log_.modify(idle_steps_[reading.thread]);
    steps = {state_.idle_series_number,
             steps.series_number == state_.idle_series_number ? steps.count + 1 : 1};
    repeated_reading_count_ = 0;
    series_begin_ns_ = state_.time_ns;
  }
  // A loop that waits within one step ends by doubling, and leaves later readings short.
  if (repeated_reading_count_ < kReadingsPerDoubling && !reading.is_slow) {
    undo_log_.modify(reading_weights_[reading.thread]) +=
        reading.is_only_thread && has_recent_reading() ? 1 : kReadingWeight;
  }
  return get_reading_duration_ns(reading);
}

uint64_t VirtualClock::get_reading_duration_ns(const Reading& reading) const {
  const ThreadId thread = reading.thread;
  if (keeps_readings_short_ &&
      state_.idle_step_count + repeated_reading_count_ <= max_steps_ / kShortIdleReadingDivisor) {
    return kMinReadingDurationNs;
  }
  const int64_t exact_weight = max_steps_ / kExactReadingDivisor * kReadingWeight;
  const int64_t weight = reading.is_slow ? 0 : reading_weights_[thread];
  const int64_t busy_exponent =
      std::clamp<int64_t>((weight - exact_weight) / kWeightPerDoubling, 0, 10);
  const int64_t idle_exponent = std::min<int64_t>(
      idle_steps_[thread].count + repeated_reading_count_ / kReadingsPerDoubling - idle_threshold_,
      26);
  return kMinReadingDurationNs << std::max(busy_exponent, idle_exponent);
}

}  // namespace heddle::runtime
