// Runs schedules of later subtrees while the cache still has the segments that they need.
//
// Subtrees whose last switches are a few independent steps apart contain the same orders of the
// dependent operations. If the segments of one subtree do not fit into the cache, each such subtree
// runs them all again. So after each costly schedule, these peer subtrees advance until they
// need costly segments themselves, and their results wait for the executor's request. Those are
// ordinary results; only the order of execution changes.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "runtime_api/messages.h"
#include "search/schedule/tree.h"

namespace heddle::runtime {

// Tells whether the segments of a subtree are evicted before the next subtree needs them. Amounts
// of segments are measured by the cost of their misses.
class SubtreeSizeMonitor {
 public:
  // Call after each schedule that has run. `miss_tick_count` is the cost of all misses so far.
  void record_schedule(const Prefix& prefix, uint64_t miss_tick_count);
  // `kept_tick_count` is the cost of the segments that the last eviction has kept, or 0 before it.
  bool exceeds_cache(uint64_t kept_tick_count) const;
  // Whether the subtrees come in a chain, which has the switches to one thread at consecutive
  // steps. That is assumed for the first subtree of each range.
  bool is_in_chain() const { return is_in_chain_; }

 private:
  Prefix parent_;
  bool is_in_chain_ = true;
  // Values of `miss_tick_count`.
  uint64_t last_schedule_ticks_ = 0;
  uint64_t subtree_start_ticks_ = 0;
  uint64_t max_tick_count_ = 0;  // Of the recent subtrees.
};

class RunAhead {
 public:
  // Runs a schedule, and returns false if its result is unusable or it needs a costly segment.
  using CachedScheduleRunner = std::function<bool(const Prefix&, runtime_api::ScheduleResult&)>;

  // Misses of this many time stamp counter ticks make a schedule costly.
  static constexpr uint64_t kCostlyTickCount = 2'000'000;

  explicit RunAhead(CachedScheduleRunner try_schedule) : try_schedule_(std::move(try_schedule)) {}

  // Returns false if `prefix` has not been run ahead.
  bool take_result(const Prefix& prefix, runtime_api::ScheduleResult& result);

  // Call after each other schedule. `miss_tick_count` is the cost of its misses. The
  // peers may switch to the threads below `thread_count`, and to that of their subtree.
  void advance_peers(const Prefix& prefix, const runtime_api::ScheduleSummary& summary,
                     uint64_t miss_tick_count, ThreadId thread_count);

 private:
  // A child that needed a costly segment, which a later schedule may supply.
  struct PendingChild {
    PrefixEntry entry;
    uint32_t attempt_count;
  };

  struct Peer {
    Prefix parent;
    std::vector<SwitchPointSpan> switch_points;
    ChildCursor next_child;
    std::vector<PendingChild> pending_children;
    uint64_t result_count = 0;
    uint64_t skipped_count = 0;
  };

  void enter_subtree(Prefix parent);
  void find_peers(ThreadId thread_count);
  void try_peer(PrefixEntry last_entry);
  // Returns false if `peer` is finished or proves to be none.
  bool advance_peer(Peer& peer);
  // Returns false if `child` remains pending.
  bool try_child(Peer& peer, PendingChild& child);
  bool try_schedule(const Prefix& prefix, runtime_api::ScheduleResult& result);
  bool is_requested(uint32_t preemption_count) const;
  bool is_within_budget(uint64_t percent_of_misses) const {
    return 100 * spent_tick_count_ <= percent_of_misses * miss_tick_count_;
  }

  const CachedScheduleRunner try_schedule_;
  std::map<Prefix, std::string> encoded_results_;
  std::set<Prefix> finished_peers_;
  uint64_t result_bytes_ = 0;
  // The executor does not say which pass it is in, so the recent requests stand for that.
  uint64_t request_count_ = 0;
  std::map<uint32_t, uint64_t> last_requests_by_preemption_count_;

  // Of the current subtree, which is the children of parent_.
  Prefix parent_;
  std::list<Peer> peers_;
  uint32_t tried_candidate_count_ = 0;
  // These four are halved for each new subtree.
  uint64_t miss_tick_count_ = 0;
  uint64_t spent_tick_count_ = 0;
  uint64_t success_count_ = 0;  // Of try_schedule.
  uint64_t failure_count_ = 0;
};

}  // namespace heddle::runtime
