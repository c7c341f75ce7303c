#include "cluster/coordinator/range_planner.h"

#include <algorithm>
#include <deque>
#include <span>

#include "cluster/coordinator/subtree_selector.h"

namespace heddle {
namespace {

bool owns_key(const ProgramSnapshot& snapshot, const RoundContext& context, const Prefix& key) {
  return context.membership.owns_partition(snapshot.program->get_partition_number(key));
}

std::optional<FreeRange> find_free_range(const PassSnapshot& pass, const Prefix& begin_key) {
  const auto free = std::ranges::find_if(
      pass.free_ranges, [&](const FreeRange& other) { return other.range.begin == begin_key; });
  return free == pass.free_ranges.end() ? std::nullopt : std::optional(*free);
}

class GrantPlanner {
 public:
  GrantPlanner(const ProgramSnapshot& snapshot, const RoundContext& context, int64_t min_piece_ms)
      : snapshot_(snapshot), context_(context), min_piece_ms_(min_piece_ms) {
    for (const SlotHandle& slot : snapshot.slots) {
      if (!slot.get_report().is_idle() || !slot.worker->accepts_commands() ||
          snapshot.failing_workers.contains(slot.worker->get_name())) {
        continue;
      }
      idle_slots_.insert(slot.get_report().is_warm() ? idle_slots_.begin() : idle_slots_.end(),
                         slot);
    }
    const auto is_busy = [](const SlotHandle& slot) {
      return slot.get_report().is_warm() && !slot.get_report().is_idle();
    };
    const auto is_long = [&](const LeaseHandle& handle) {
      const Lease& lease = *handle.lease;
      return lease.is_running() &&
             (!lease.report.has_estimate() ||
              handle.get_remaining_ms() >= snapshot.program->startup_ms ||
              context.now_ms - lease.start_time_ms >= 4 * snapshot.program->startup_ms);
    };
    finishing_slot_count_ = std::ranges::count_if(snapshot.slots, is_busy) -
                            std::ranges::count_if(snapshot.leases, is_long);
  }

  size_t plan_commands() {
    for (auto first = snapshot_.open_passes.begin(); first != snapshot_.open_passes.end();) {
      const auto end = std::find_if(
          first, snapshot_.open_passes.end(),
          [&](const PassSnapshot& open) { return open.pass.max_length != first->pass.max_length; });
      plan_length({first, end});
      first = end;
    }
    for (const auto& [lease_id, split] : splits_) {
      if (!owns_key(snapshot_, context_, split.handle.lease->range.begin)) continue;
      v1::HeartbeatResponse commands;
      v1::SplitCommand& command = *commands.add_splits();
      command.set_lease_id(lease_id);
      command.set_piece_count(split.piece_count);
      command.set_min_piece_ms(min_piece_ms_);
      split.handle.worker->add_commands(std::move(commands), context_.now_ms);
    }
    return grant_count_;
  }

 private:
  struct Split {
    LeaseHandle handle;
    int64_t remaining_ms;
    uint32_t piece_count = 1;

    int64_t get_next_piece_ms() const { return remaining_ms / (piece_count + 1); }
  };

  // A range cannot be split while its executor starts, so a short one would delay the finish. A
  // cold slot that gets no range warms up by itself.
  int64_t get_min_duration_ms(const SlotHandle& slot) const {
    return slot.get_report().is_warm()
               ? 0
               : kTuning.pieces.min_startups_if_cold * snapshot_.program->startup_ms;
  }

  // `passes` have one max_length.
  void plan_length(std::span<const PassSnapshot> passes) {
    for (const PassSnapshot& pass : passes) {
      grant_free_ranges(pass);
      reserve_slots_for_pending_splits(pass);
      plan_splits(
          pass, std::max(snapshot_.program->scale_piece_duration(kTuning.pieces.coarse_duration_ms),
                         min_piece_ms_));
    }
    for (const PassSnapshot& pass : passes) plan_splits(pass, min_piece_ms_);
  }

  void grant_free_ranges(const PassSnapshot& pass) {
    if (idle_slots_.empty()) return;
    PassState& state = snapshot_.program->passes[pass.pass];
    for (const LeaseHandle& handle : snapshot_.leases) {
      if (handle.get_pass() != pass.pass || handle.lease->is_running()) continue;
      state.record_continuation(handle.worker->get_name(), handle.lease->report);
    }
    SubtreeSelector selector(snapshot_.program->get_partition_keys(), pass,
                             collect_plannable_keys(pass, state));
    deferred_key_.reset();
    grant_continuations(pass, state, selector);
    grant_whole_ranges(pass, selector);
    while (pass.uses_chains && !idle_slots_.empty()) {
      const std::optional<KeyRange> range = selector.take_chain_start(idle_slots_.size() > 1);
      if (!range) break;
      plan_grant(idle_slots_.begin(), pass.pass, {*range});
    }
    if (deferred_key_ != state.deferred_key) state.deferral_time_ms = context_.now_ms;
    state.deferred_key = deferred_key_;
  }

  // Returns the free keys without retries. After a deferral timeout, it omits the partitions of the
  // other coordinators.
  RangeSet collect_plannable_keys(const PassSnapshot& pass, const PassState& state) const {
    const bool plans_alone =
        state.deferred_key &&
        context_.now_ms - state.deferral_time_ms > kTuning.pieces.deferral_timeout_ms &&
        std::ranges::any_of(pass.free_ranges, [&](const FreeRange& free) {
          return free.range.contains(*state.deferred_key);
        });
    RangeSet keys;
    for (const FreeRange& free : pass.free_ranges) {
      if (!free.is_retry && (!plans_alone || owns_key(snapshot_, context_, free.range.begin))) {
        keys.insert(free.range);
      }
    }
    return keys;
  }

  // Gives each continuation to its slot, whose process can predict those schedules. The remaining
  // ones go to another slot of the same worker, which shares the cached segments.
  void grant_continuations(const PassSnapshot& pass, const PassState& state,
                           SubtreeSelector& selector) {
    for (const bool requires_same_slot : {true, false}) {
      for (const auto& [key, slot_id] : state.slots_by_continuation) {
        const bool is_subtree = pass.uses_chains && key.size() == 1;
        if (!is_subtree && !selector.is_free(key)) continue;
        const auto slot = find_warm_slot(slot_id, requires_same_slot);
        if (slot == idle_slots_.end()) continue;
        std::optional<FreeRange> free =
            is_subtree ? FreeRange{get_subtree_range(key)} : find_free_range(pass, key);
        if (!free) continue;
        if (const auto range = selector.take_keys(free->range)) {
          if (is_subtree) selector.add_head(key.front());
          plan_grant(slot, pass.pass, {*range, free->duration_ms});
        }
      }
    }
  }

  std::deque<SlotHandle>::iterator find_warm_slot(const SlotId& id, bool requires_same_slot) {
    return std::ranges::find_if(idle_slots_, [&](const SlotHandle& slot) {
      return slot.get_report().is_warm() && slot.worker->get_name() == id.worker_name &&
             (!requires_same_slot || slot.slot_index == id.slot_index);
    });
  }

  // Grants the retries, and the free ranges of a pass without chains.
  void grant_whole_ranges(const PassSnapshot& pass, const SubtreeSelector& selector) {
    for (const FreeRange& free : pass.free_ranges) {
      if (!free.is_retry && (pass.uses_chains || !selector.is_free(free.range.begin))) continue;
      const auto slot = std::ranges::find_if(idle_slots_, [&](const SlotHandle& candidate) {
        return !free.is_retry || !snapshot_.program->retries.has_attempted_range(
                                     pass.pass, candidate.worker->get_name(), free.range);
      });
      if (slot == idle_slots_.end()) continue;
      if (!free.is_retry && free.duration_ms && *free.duration_ms < get_min_duration_ms(*slot)) {
        continue;
      }
      // A cold slot runs the root by itself, and stays cold if no worker can run it.
      if (!slot->get_report().is_warm() && !free.range.begin.empty() &&
          snapshot_.program->awaits_root())
        continue;
      if (!free.duration_ms && !slot->get_report().is_warm() && finishing_slot_count_ > 0) {
        --finishing_slot_count_;
        continue;
      }
      plan_grant(slot, pass.pass, free);
    }
  }

  // Reserves `slot` for `free`. The owner of the range's partition sends the grant.
  void plan_grant(const std::deque<SlotHandle>::iterator& slot, PassId pass,
                  const FreeRange& free) {
    if (free.is_retry || owns_key(snapshot_, context_, free.range.begin)) {
      grant_range(*slot, pass, free);
    } else if (!deferred_key_) {
      deferred_key_ = free.range.begin;
    }
    idle_slots_.erase(slot);
  }

  void grant_range(const SlotHandle& slot, PassId pass, const FreeRange& free) {
    v1::HeartbeatResponse commands;
    v1::GrantCommand& grant = *commands.add_grants();
    grant.set_slot_index(slot.slot_index);
    v1::LeaseReport& lease = *grant.mutable_lease() =
        snapshot_.program->make_lease(pass, free.range);
    lease.set_lease_id(context_.loop.generate_random_number());
    lease.set_slot_index(slot.slot_index);
    lease.set_has_estimate(free.duration_ms.has_value());
    lease.set_remaining_ms(free.duration_ms.value_or(0));
    // A retry is to depend on no other worker.
    const auto& ancestors = snapshot_.program->passes[pass].piece_ancestors;
    if (const auto entry = ancestors.find(free.range.begin);
        entry != ancestors.end() && !free.is_retry) {
      grant.set_ancestors(*entry->second);
    }
    slot.worker->add_commands(std::move(commands), context_.now_ms);
    ++grant_count_;
  }

  void reserve_slots_for_pending_splits(const PassSnapshot& pass) {
    for (const LeaseHandle& handle : pass.running_leases) {
      if (handle.worker->get_silence_ms(context_.now_ms) > kTuning.pieces.split_timeout_ms)
        continue;
      for (uint32_t count = handle.lease->pending_piece_count; count > 0 && !idle_slots_.empty();
           --count) {
        idle_slots_.pop_front();
      }
    }
  }

  // Gives each idle slot to the lease whose pieces then remain longest.
  void plan_splits(const PassSnapshot& pass, int64_t min_piece_ms) {
    if (idle_slots_.empty()) return;
    std::vector<Split> heap;
    for (const LeaseHandle& handle : pass.running_leases) {
      if (handle.lease->pending_piece_count > 0 || !handle.worker->accepts_commands()) continue;
      const auto planned = splits_.find(handle.lease->report.lease_id());
      const int64_t remaining_ms =
          std::max(handle.get_remaining_ms() - handle.worker->get_silence_ms(context_.now_ms),
                   handle.get_remaining_ms() / 2);
      heap.push_back(planned != splits_.end() ? planned->second : Split{handle, remaining_ms});
    }
    std::ranges::make_heap(heap, {}, &Split::get_next_piece_ms);
    while (!heap.empty() && !idle_slots_.empty()) {
      const int64_t min_duration_ms = get_min_duration_ms(idle_slots_.front());
      if (heap.front().get_next_piece_ms() < std::max(min_piece_ms, min_duration_ms)) return;
      std::ranges::pop_heap(heap, {}, &Split::get_next_piece_ms);
      Split& split = heap.back();
      if (split.piece_count >= split.handle.lease->report.max_piece_count()) {
        heap.pop_back();
        continue;
      }
      ++split.piece_count;
      splits_.insert_or_assign(split.handle.lease->report.lease_id(), split);
      idle_slots_.pop_front();
      std::ranges::push_heap(heap, {}, &Split::get_next_piece_ms);
    }
  }

  const ProgramSnapshot& snapshot_;
  const RoundContext& context_;
  const int64_t min_piece_ms_;
  std::deque<SlotHandle> idle_slots_;  // Those without a plan, warm ones first.
  std::map<uint64_t, Split> splits_;   // By lease ID.
  // The warm slots with short leases that will end sooner than a cold executor can start.
  int64_t finishing_slot_count_ = 0;
  std::optional<Prefix> deferred_key_;  // As in PassState, for the pass that is being planned.
  size_t grant_count_ = 0;
};

void truncate_lease(const ProgramSnapshot& snapshot, const RoundContext& context,
                    const LeaseHandle& handle, const KeyRange& excluded_range) {
  if (!handle.worker->accepts_commands() || !owns_key(snapshot, context, handle.lease->range.begin))
    return;
  v1::HeartbeatResponse commands;
  v1::TruncateCommand& command = *commands.add_truncations();
  command.set_lease_id(handle.lease->report.lease_id());
  *command.mutable_range() = encode_range(excluded_range);
  handle.worker->add_commands(std::move(commands), context.now_ms);
}

// Leases overlap after a worker outlives its lease, or two coordinators own one partition. The one
// with the lower cursor yields.
void truncate_overlaps(const ProgramSnapshot& snapshot, const RoundContext& context) {
  std::vector<LeaseHandle> leases = snapshot.leases;
  std::erase_if(leases, [](const LeaseHandle& handle) {
    return handle.is_expired || !handle.lease->is_running();
  });
  std::ranges::stable_sort(leases, {}, [](const LeaseHandle& handle) {
    return std::pair<PassId, const Prefix&>(handle.get_pass(), handle.lease->cursor);
  });
  for (size_t index = 0; index < leases.size(); ++index) {
    const Lease& lease = *leases[index].lease;
    const RangeSet& covered = snapshot.program->get_coverage(leases[index].get_pass()).covered;
    for (const KeyRange& range : covered.get_ranges({lease.cursor, lease.range.end})) {
      truncate_lease(snapshot, context, leases[index], range);
    }
    if (index + 1 == leases.size()) break;
    const Lease& next = *leases[index + 1].lease;
    if (leases[index + 1].get_pass() == leases[index].get_pass() &&
        next.range.begin < lease.range.end) {
      truncate_lease(snapshot, context, leases[index], next.range);
    }
  }
}

// Ends the leases of passes that a change of the deepening limit has dropped or postponed.
// A pass that this coordinator closed while it was the leader keeps its leases: they are the new
// leader's retries of blocked ranges.
void truncate_unplanned_leases(const ProgramSnapshot& snapshot, const RoundContext& context) {
  for (const LeaseHandle& handle : snapshot.leases) {
    if (handle.is_expired || !handle.lease->is_running()) continue;
    if (std::ranges::count(snapshot.open_passes, handle.get_pass(), &PassSnapshot::pass) > 0)
      continue;
    if (snapshot.program->is_postponed(handle.lease->report) ||
        std::ranges::count(snapshot.program->get_planned_passes(), handle.get_pass()) == 0) {
      truncate_lease(snapshot, context, handle, {});
    }
  }
}

void truncate_at_subtree_ends(const ProgramSnapshot& snapshot, const RoundContext& context) {
  for (const PassSnapshot& pass : snapshot.open_passes) {
    if (!pass.uses_chains) continue;
    for (const LeaseHandle& handle : pass.running_leases) {
      const std::optional<Prefix> end = find_current_subtree_end(*handle.lease);
      if (!end || *end >= handle.lease->range.end) continue;
      truncate_lease(snapshot, context, handle, {*end, handle.lease->range.end});
    }
  }
}

void preempt_higher_passes(const ProgramSnapshot& snapshot, const RoundContext& context) {
  if (snapshot.program->busy_slot_count < snapshot.slots.size()) return;
  const int64_t length_piece_ms =
      std::max(snapshot.program->scale_piece_duration(kTuning.pieces.length_preemption_duration_ms),
               2 * context.min_piece_ms);
  const int64_t piece_ms =
      snapshot.program->scale_piece_duration(kTuning.pieces.preemption_duration_ms);
  int64_t preempted_count = 0;
  int64_t spare_piece_count = 0;         // In the lower passes.
  int64_t spare_length_piece_count = 0;  // The same, for a pass of a higher length than theirs.
  uint32_t max_length = 0;
  for (const PassSnapshot& pass : snapshot.open_passes) {
    if (std::exchange(max_length, pass.pass.max_length) != pass.pass.max_length) {
      spare_piece_count = spare_length_piece_count;
    }
    for (const LeaseHandle& handle : pass.running_leases) {
      if (preempted_count >= spare_piece_count) break;
      if (handle.get_remaining_ms() < piece_ms) continue;
      truncate_lease(snapshot, context, handle, {});
      ++preempted_count;
    }
    const int64_t retry_count = std::ranges::count_if(pass.free_ranges, &FreeRange::is_retry);
    spare_piece_count += static_cast<int64_t>(pass.count_spare_pieces(piece_ms)) - retry_count;
    spare_length_piece_count +=
        static_cast<int64_t>(pass.count_spare_pieces(length_piece_ms)) - retry_count;
  }
}

}  // namespace

size_t plan_grants_and_splits(const ProgramSnapshot& snapshot, const RoundContext& context,
                              int64_t min_piece_ms) {
  return snapshot.slots.empty() ? 0 : GrantPlanner(snapshot, context, min_piece_ms).plan_commands();
}

void plan_truncations(const ProgramSnapshot& snapshot, const RoundContext& context) {
  truncate_overlaps(snapshot, context);
  truncate_unplanned_leases(snapshot, context);
  truncate_at_subtree_ends(snapshot, context);
  preempt_higher_passes(snapshot, context);
}

}  // namespace heddle
