#include "runtime/host/scheduler/polling_loops.h"

namespace heddle::runtime {
namespace {

// A series repeats above `repetition_count` polls of one object. It is long above `total_count`
// polls with `same_object_count` on one object.
struct PollLimit {
  uint32_t total_count;
  uint32_t same_object_count;
  uint32_t repetition_count;
};

constexpr std::array<PollLimit, 2> kPollLimits{{{128, 16, 6}, {2048, 256, 256}}};

// An extension ends after max_steps / kPollDivisor polls of one object or max_steps / kStepDivisor
// steps.
constexpr uint32_t kPollDivisor = 60;
constexpr uint32_t kStepDivisor = 16;
// An extended loop has ended after this many steps without a poll of a repeated object.
constexpr uint32_t kMaxPollDistance = 2048;
// Of a long loop that keeps polling new objects, only this many of those polls count as new.
constexpr uint32_t kMaxNewObjectPollCount = 64;

// A series repeats only after at least this many iterations, which keep their switch points.
constexpr uint32_t kInitialIterationCount = 2;

}  // namespace

void PollingLoops::record_poll(UseCounts& use_counts) {
  undo_log_.modify(series_);
  undo_log_.modify(use_counts);
  for (size_t index = 0; index < series_.size(); ++index) {
    PollSeries& series = series_[index];
    UseCount& use = use_counts[index];
    ++series.poll_count;
    use = {series.number, use.series == series.number ? use.count + 1 : 1};
    if (use.count == kPollLimits[index].repetition_count + 1) {
      undo_log_.modify(loops_[index]).is_repeating = true;
    }
  }
}

void PollingLoops::record_wait() {
  if (loops_[0].first_repeated_step != 0 && idle_steps_.begin >= loops_[0].first_step) {
    close_idle_steps(true);
  }
}

PollingLoops::LoopState PollingLoops::record_step(const Step& step) {
  if (is_extended()) ++undo_log_.modify(extended_step_count_);
  UseCounts& visits = visits_by_site_[step.site];
  for (size_t index = 0; index < loops_.size(); ++index) {
    const Loop& loop = loops_[index];
    if (!loop.is_repeating) continue;
    UseCount& visit = visits[index];
    const uint32_t visit_count = visit.series == series_[index].number ? visit.count : 0;
    const bool is_kept_visit =
        visit_count == 0 || visit_count + kInitialIterationCount < max_loop_iterations_;
    if (is_kept_visit) undo_log_.modify(visit) = {series_[index].number, visit_count + 1};
    if (!advance_loop(index, step, is_kept_visit)) continue;
    if (loop.is_extended) waiting_loop_identities_.push_front(undo_log_, loop.identity);
    excluded_steps_.push_front(undo_log_,
                               {{loop.first_repeated_step, step.number + 1}, locate_loop_()});
    restart_all_series();
    return index == 0 ? LoopState::kWaiting : LoopState::kWaitingWithChanges;
  }
  if (step.is_poll && !step.is_changed && loops_[0].is_repeating &&
      step.number >= loops_[0].first_repeated_step &&
      step.use_counts[0].count > std::max(kInitialIterationCount, max_loop_iterations_)) {
    add_idle_step(step);
  }
  return LoopState::kRunning;
}

void PollingLoops::add_idle_step(const Step& step) {
  const uint64_t identity = combine_hashes(step.site, step.object_address);
  IdleSteps& steps = undo_log_.modify(idle_steps_);
  if (steps.end != step.number) {
    close_idle_steps(false);
    steps.begin = step.number;
    steps.first_identity = identity;
    // The object's other polls may belong to earlier loops.
    const uint32_t kept_iteration_count =
        kPollLimits[0].repetition_count +
        std::max(max_loop_iterations_, kInitialIterationCount + 1) - kInitialIterationCount;
    steps.earlier_iteration_count = std::min(step.use_counts[0].count - 1, kept_iteration_count);
  } else if (steps.iteration_step_count == 0 && identity == steps.first_identity) {
    steps.iteration_step_count = step.number - steps.begin;
  }
  steps.end = step.number + 1;
  steps.has_shared_write |= steps.has_trailing_write;
  if (steps.is_long || steps.iteration_step_count == 0) return;
  const uint64_t earlier_step_count =
      uint64_t{steps.earlier_iteration_count} * steps.iteration_step_count;
  steps.is_long = earlier_step_count + (steps.end - steps.begin) > kPollLimits[0].total_count;
  if (steps.is_long) steps.loop = locate_loop_();
}

// Returns whether loop `index` is a waiting loop.
bool PollingLoops::advance_loop(size_t index, const Step& step, bool is_kept_visit) {
  Loop& loop = loops_[index];
  if (is_kept_visit) {
    if (undo_log_.modify(loop).first_repeated_step == 0) loop.first_step = step.number;
    loop.first_repeated_step = step.number + 1;
  }
  const uint32_t use_count = step.is_poll ? step.use_counts[index].count : 0;
  const bool is_long = series_[index].poll_count > kPollLimits[index].total_count;
  // A scan of several objects repeats only from its third round.
  if (step.is_poll && use_count <= 2 && loop.new_object_poll_count < kMaxNewObjectPollCount) {
    undo_log_.modify(loop).first_repeated_step = step.number + 1;
    if (is_long) ++loop.new_object_poll_count;
  }
  if (use_count <= kPollLimits[index].same_object_count) {
    if (loop.is_extended && step.number - loop.last_poll_step > kMaxPollDistance) {
      restart_series(index);
    }
    return false;
  }
  undo_log_.modify(loop.last_poll_step) = step.number;
  if (is_kept_visit) return false;
  if (loop.is_extended) {
    return use_count > max_steps_ / kPollDivisor + loops_[0].scan_segment_count ||
           step.number - loop.first_step > max_steps_ / kStepDivisor;
  }
  const uint64_t identity = combine_hashes(step.site, step.object_address);
  if (identity > loop.identity) undo_log_.modify(loop.identity) = identity;
  if (!is_long) return false;
  undo_log_.modify(loop).is_extended = can_extend(loop, step);
  return !loop.is_extended;
}

uint64_t PollingLoops::count_fusible_steps(uint32_t step, const UseCounts& use_counts,
                                           bool makes_progress) const {
  int64_t count = INT32_MAX;
  for (size_t index = makes_progress ? 1 : 0; index < loops_.size(); ++index) {
    const Loop& loop = loops_[index];
    const PollLimit& limit = kPollLimits[index];
    const int64_t use_count = use_counts[index].count;
    count = std::min(count,
                     loop.is_extended
                         ? std::min(max_steps_ / kPollDivisor - use_count,
                                    int64_t{max_steps_ / kStepDivisor} - (step - loop.first_step))
                         : std::max(int64_t{limit.total_count} - series_[index].poll_count,
                                    limit.same_object_count - use_count));
  }
  if (!makes_progress && (!idle_steps_.is_long || idle_steps_.end != step)) {
    const IdleSteps& idle = idle_steps_;
    const int64_t idle_count =
        int64_t{idle.earlier_iteration_count} * idle.iteration_step_count + (idle.end - idle.begin);
    count = std::min(count, idle.end == step ? kPollLimits[0].total_count - idle_count : 0);
  }
  return std::max<int64_t>(count, 0);
}

uint32_t PollingLoops::skip_idle_iterations(uint32_t step, std::span<UseCounts* const> use_counts,
                                            uint32_t max_count) {
  const auto period = static_cast<uint32_t>(use_counts.size());
  if (!idle_steps_.is_long || idle_steps_.end != step || idle_steps_.begin + 2 * period > step) {
    return 0;
  }
  uint32_t count = max_count;
  for (size_t index = 0; index < loops_.size(); ++index) {
    const Loop& loop = loops_[index];
    const PollLimit& limit = kPollLimits[index];
    const auto is_new = [&](const UseCounts* counts) {
      return (*counts)[index].count <= limit.same_object_count + period;
    };
    if (!loop.is_repeating || loop.first_repeated_step + period > step ||
        std::ranges::any_of(use_counts, is_new)) {
      return 0;
    }
    if (loop.is_extended) continue;
    count = std::min(
        count,
        (limit.total_count - std::min(limit.total_count, series_[index].poll_count)) / period);
  }

  const uint32_t step_count = count * period;
  if (is_extended()) undo_log_.modify(extended_step_count_) += step_count;
  undo_log_.modify(idle_steps_).end += step_count;
  for (size_t index = 0; index < loops_.size(); ++index) {
    undo_log_.modify(series_)[index].poll_count += step_count;
    undo_log_.modify(loops_[index].last_poll_step) += step_count;
    for (UseCounts* counts : use_counts) undo_log_.modify(*counts)[index].count += count;
  }
  return count;
}

bool PollingLoops::can_extend(const Loop& loop, const Step& step) const {
  return !waiting_loop_identities_.contains(loop.identity) &&
         has_spare_steps(step.remaining_step_count);
}

bool PollingLoops::record_segment(const SegmentResult& segment) {
  if (segment.has_shared_write && !idle_steps_.has_trailing_write) {
    undo_log_.modify(idle_steps_).has_trailing_write = true;
  }
  const uint64_t site = combine_hashes(segment.context.rip, segment.context.rsp);
  // The first segment at a site has no earlier iteration to differ from.
  if (segment.access_count == 0 || !record_segment_key(combine_hashes(site, segment.access_hash)) ||
      record_segment_key(site)) {
    return false;
  }
  ++undo_log_.modify(loops_[0]).scan_segment_count;
  close_idle_steps(false);
  return true;
}

bool PollingLoops::record_segment_key(uint64_t key) {
  uint64_t& slot = segment_keys_[key % kSegmentKeyCount];
  const uint64_t tag = combine_hashes(key, series_[0].number);
  if (slot == tag) return false;
  undo_log_.modify(slot) = tag;
  return true;
}

StepRange PollingLoops::find_excluded_idle_steps(bool precedes_wait) const {
  const IdleSteps& steps = idle_steps_;
  const uint64_t tail_step_count = uint64_t{max_loop_iterations_} * steps.iteration_step_count;
  if (!steps.is_long || steps.end - steps.begin <= tail_step_count ||
      (steps.has_shared_write && !precedes_wait)) {
    return {};
  }
  return {steps.begin, static_cast<uint32_t>(steps.end - tail_step_count)};
}

void PollingLoops::close_idle_steps(bool precedes_wait) {
  const StepRange excluded = find_excluded_idle_steps(precedes_wait);
  if (excluded.end != 0) excluded_steps_.push_front(undo_log_, {excluded, idle_steps_.loop});
  undo_log_.modify(idle_steps_) = {};
}

std::vector<ExcludedSteps> PollingLoops::list_excluded_steps() const {
  std::vector<ExcludedSteps> parts;
  const StepRange excluded = find_excluded_idle_steps(false);
  if (excluded.end != 0) parts.push_back({excluded, idle_steps_.loop});
  for (const ExcludedSteps& part : excluded_steps_) parts.push_back(part);
  return parts;
}

}  // namespace heddle::runtime
