#include "runtime/host/server/run_ahead.h"

#include <algorithm>
#include <utility>

#include "runtime_api/counters.h"
#include "runtime_api/wire.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kMaxResultBytes = uint64_t{96} << 20;
// How many steps a peer's last switch may be before that of the current subtree.
constexpr uint32_t kMaxPeerDistance = 12;
constexpr size_t kMaxPeerCount = 12;
constexpr size_t kMaxPendingCount = 6;
constexpr uint32_t kMaxAttemptCount = 9;
constexpr uint64_t kRecentRequestCount = 4096;
// The cost of running ahead, relative to the subtree's misses, up to which peers are added and
// up to which they are kept.
constexpr uint64_t kSearchPercent = 60;
constexpr uint64_t kMaxPercent = 100;
// With more failed attempts, no further peer is tried.
constexpr uint64_t kFreeFailureCount = 1024;
constexpr uint64_t kMaxFailuresPerSuccess = 8;

}  // namespace

void SubtreeSizeMonitor::record_schedule(const Prefix& prefix, uint64_t miss_tick_count) {
  if (prefix.size() >= 2 &&
      !std::ranges::equal(std::span(prefix).first(prefix.size() - 1), parent_)) {
    const bool is_same_range =
        parent_.size() == 1 && parent_[0].step - prefix[0].step <= kMaxPeerDistance;
    is_in_chain_ = prefix.size() == 2 && (!is_same_range || parent_[0].choice == prefix[0].choice);
    parent_.assign(prefix.begin(), prefix.end() - 1);
    subtree_start_ticks_ = last_schedule_ticks_;
    // The subtrees that were run ahead have few misses, and must not end the running ahead.
    max_tick_count_ -= max_tick_count_ / (2 * kMaxPeerCount);
  }
  last_schedule_ticks_ = miss_tick_count;
  max_tick_count_ = std::max(max_tick_count_, miss_tick_count - subtree_start_ticks_);
}

bool SubtreeSizeMonitor::exceeds_cache(uint64_t kept_tick_count) const {
  // In key order, the subtrees of other threads lie between two with the same segments.
  constexpr uint64_t kKeyOrderDistance = 4;
  return kept_tick_count != 0 &&
         max_tick_count_ * (is_in_chain_ ? 1 : kKeyOrderDistance) >= kept_tick_count;
}

bool RunAhead::take_result(const Prefix& prefix, runtime_api::ScheduleResult& result) {
  const auto stored = encoded_results_.extract(prefix);
  if (stored.empty()) return false;
  result_bytes_ -= stored.mapped().capacity();
  runtime_api::Decoder decoder;
  decoder.bytes = stored.mapped();
  decoder(result);
  return true;
}

void RunAhead::advance_peers(const Prefix& prefix, const runtime_api::ScheduleSummary& summary,
                             uint64_t miss_tick_count, ThreadId thread_count) {
  if (prefix.size() < 2 || summary.status != runtime_api::ScheduleStatus::kExecuted) return;
  last_requests_by_preemption_count_[summary.preemption_count] = ++request_count_;
  if (miss_tick_count < 4 * kCostlyTickCount) return;
  if (Prefix parent(prefix.begin(), prefix.end() - 1); parent != parent_)
    enter_subtree(std::move(parent));
  miss_tick_count_ += miss_tick_count;
  const bool is_failing =
      failure_count_ > kFreeFailureCount + kMaxFailuresPerSuccess * success_count_;
  // Only a few schedules are left in a finished peer.
  if (!is_failing && !finished_peers_.contains(parent_)) find_peers(thread_count);
  if (!peers_.empty() && !is_within_budget(kMaxPercent)) peers_.pop_back();
  const runtime_api::PhaseTimer timer(spent_tick_count_);
  peers_.remove_if([&](Peer& peer) { return !advance_peer(peer); });
}

// The executor's requests are in about key order, within each range.
void RunAhead::enter_subtree(Prefix parent) {
  const auto first_kept = encoded_results_.lower_bound({parent.front()});
  const bool is_new_range =
      !parent_.empty() && parent.front().step > parent_.front().step + kMaxPeerDistance;
  const auto end = is_new_range ? encoded_results_.end() : first_kept;
  for (auto result = encoded_results_.begin(); result != end;
       result = encoded_results_.erase(result)) {
    result_bytes_ -= result->second.capacity();
  }
  finished_peers_.erase(finished_peers_.begin(),
                        is_new_range ? finished_peers_.end() : finished_peers_.lower_bound(parent));
  parent_ = std::move(parent);
  peers_.clear();
  tried_candidate_count_ = 0;
  miss_tick_count_ /= 2;
  spent_tick_count_ /= 2;
  success_count_ /= 2;
  failure_count_ /= 2;
}

// The candidates are the parent's next siblings in key order. Those with the same choice are the
// likeliest peers, so they come before the switches to other threads.
void RunAhead::find_peers(ThreadId thread_count) {
  const PrefixEntry own = parent_.back();
  const uint32_t first_step = parent_.size() > 1 ? parent_.rbegin()[1].step + 1 : 0;
  const uint32_t max_distance =
      std::min(kMaxPeerDistance, own.step - std::min(own.step, first_step));
  const uint32_t other_count = own.choice.is_deviation() ? 0 : thread_count * (max_distance + 1);
  while (peers_.size() < kMaxPeerCount && is_within_budget(kSearchPercent) &&
         tried_candidate_count_ < max_distance + other_count) {
    const runtime_api::PhaseTimer timer(spent_tick_count_);
    const uint32_t index = tried_candidate_count_++;
    if (index < max_distance) {
      try_peer({own.step - index - 1, own.choice});
      continue;
    }
    const PrefixEntry candidate{own.step - (index - max_distance) / thread_count,
                                (index - max_distance) % thread_count};
    if (candidate.choice != own.choice && candidate > own) try_peer(candidate);
  }
}

void RunAhead::try_peer(PrefixEntry last_entry) {
  Prefix parent = parent_;
  parent.back() = last_entry;
  runtime_api::ScheduleResult result;
  if (finished_peers_.contains(parent) || !try_schedule(parent, result)) return;
  const uint32_t count = result.summary.preemption_count;
  Peer& peer = peers_.emplace_back(Peer{std::move(parent), std::move(result.switch_points)});
  peer.next_child = {peer.switch_points, {is_requested(count), is_requested(count + 1)}};
}

bool RunAhead::advance_peer(Peer& peer) {
  std::vector<PendingChild>& pending = peer.pending_children;
  for (PendingChild child : std::exchange(pending, {})) {
    if (!try_child(peer, child)) pending.push_back(child);
  }
  for (ChildCursor& cursor = peer.next_child;
       cursor.is_valid() && pending.size() < kMaxPendingCount; cursor.advance_cursor()) {
    if (result_bytes_ > kMaxResultBytes) return false;
    if (PendingChild child{cursor.get_switch(), 0}; !try_child(peer, child))
      pending.push_back(child);
  }
  if (!peer.next_child.is_valid()) finished_peers_.insert(peer.parent);
  return !pending.empty() && peer.skipped_count < 2 * kMaxPendingCount + peer.result_count / 16;
}

bool RunAhead::try_child(Peer& peer, PendingChild& child) {
  Prefix prefix = peer.parent;
  prefix.push_back(child.entry);
  if (encoded_results_.contains(prefix)) return true;
  runtime_api::ScheduleResult result;
  if (!try_schedule(prefix, result)) {
    if (++child.attempt_count < kMaxAttemptCount) return false;
    ++peer.skipped_count;
    return true;
  }
  ++peer.result_count;
  runtime_api::Encoder encoder;
  encoder(result);
  result_bytes_ +=
      encoded_results_.emplace(std::move(prefix), encoder.bytes).first->second.capacity();
  return true;
}

bool RunAhead::try_schedule(const Prefix& prefix, runtime_api::ScheduleResult& result) {
  const bool is_successful = try_schedule_(prefix, result);
  ++(is_successful ? success_count_ : failure_count_);
  return is_successful;
}

bool RunAhead::is_requested(uint32_t preemption_count) const {
  const auto last = last_requests_by_preemption_count_.find(preemption_count);
  return last != last_requests_by_preemption_count_.end() &&
         request_count_ - last->second < kRecentRequestCount;
}

}  // namespace heddle::runtime
