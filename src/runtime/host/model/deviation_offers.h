// The deviations of the current step. Any part of the runtime may offer some while the step runs,
// and learns at once whether the schedule takes one. Those that are not taken become children of
// the schedule, so an offer must be a function of the schedule so far. A prefix lists the
// deviations of a step in the order in which they take effect.
//
// The state lasts for one step, so it is not in the undo log.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <vector>

#include "runtime_api/messages.h"

namespace heddle::runtime {

class DeviationOffers {
 public:
  // Offers the deviations of `kind` with the indexes below `count`, and returns the index taken.
  // Only a step's first offer of each kind and index counts.
  [[gnu::noinline]] std::optional<uint32_t> offer(ChoiceKind kind, uint32_t count = 1);
  std::optional<uint32_t> offer(ChoiceKind kind, const ThreadSet& indexes);
  // As `offer`, for any `count`, and returns a number below it. If the indexes do not suffice, the
  // last one stands for `count` - 1, and further entries select one of the omitted numbers instead.
  std::optional<uint32_t> offer_unbounded(ChoiceKind kind, uint32_t count);
  // Offers `count` more deviations of `kind`, whose indexes follow those of the step's earlier
  // offers. Returns a number below `count`. Requires can_append_offer.
  std::optional<uint32_t> append_offer(ChoiceKind kind, uint32_t count);
  bool can_append_offer(ChoiceKind kind, uint32_t count) const {
    return get_offered_indexes(kind).size() + count <= Choice::kIndexLimit;
  }

  // For a deviation that must take effect before it can be offered. Takes the step's next deviation
  // if it is of `kind` and among `indexes`; sampling selects among `sampled_indexes`.
  std::optional<uint32_t> take_tentatively(ChoiceKind kind, const ThreadSet& indexes,
                                           const ThreadSet& sampled_indexes);
  // Undoes take_tentatively, which must have taken the step's last deviation.
  void revoke_last_deviation();
  // Makes the deviations children of the schedule, which can no longer take them.
  void add_children(ChoiceKind kind, const ThreadSet& indexes);
  bool may_deviate() const { return !forced_.empty() || random_bits_ != 0; }

  uint32_t get_step() const { return step_; }
  bool is_taken(ChoiceKind kind) const {
    return std::ranges::any_of(taken_, [&](const runtime_api::Deviation& deviation) {
      return deviation.choice.get_kind() == kind;
    });
  }
  std::span<const runtime_api::Deviation> get_taken_deviations() const { return taken_; }
  // Describes the deviation that was taken last, in all of its entries.
  void set_store_steps(uint32_t older_store_step, uint32_t newer_store_step);

  // The remaining functions are for the schedule driver. `forced` has the step's deviations.
  void begin_step(uint32_t step, std::span<const PrefixEntry> forced = {}) {
    step_ = step;
    forced_ = forced;
    offered_kinds_ = child_kinds_ = 0;
    taken_.clear();
    random_bits_ = 0;
  }
  // Lets `random_bits` decide which one of the step's offers is taken, if any.
  void choose_randomly(uint64_t random_bits) { random_bits_ = random_bits; }
  bool has_children() const { return child_kinds_ != 0; }
  // Appends the offers that can follow the step's last prefix entry.
  void append_spans(std::vector<SwitchPointSpan>& spans) const;

 private:
  static uint32_t get_kind_bit(ChoiceKind kind) { return 1U << static_cast<int>(kind); }
  ThreadSet get_offered_indexes(ChoiceKind kind) const {
    return (offered_kinds_ & get_kind_bit(kind)) != 0 ? offered_indexes_[static_cast<size_t>(kind)]
                                                      : ThreadSet();
  }
  void add_deviation(Choice choice);
  std::optional<uint32_t> choose_index(ChoiceKind kind, const ThreadSet& indexes);

  uint32_t step_ = 0;
  // Masks of get_kind_bit.
  uint32_t offered_kinds_ = 0;
  uint32_t child_kinds_ = 0;
  uint32_t parent_child_kinds_ = 0;  // child_kinds_ before the last deviation.
  uint64_t random_bits_ = 0;
  std::span<const PrefixEntry> forced_;
  std::array<ThreadSet, kChoiceKindNames.size()> offered_indexes_;
  std::array<ThreadSet, kChoiceKindNames.size()> child_indexes_;
  std::vector<runtime_api::Deviation> taken_;
};

}  // namespace heddle::runtime
