// The deviations of the current step. Any part of the runtime may offer some while the step runs,
// and learns at once whether the schedule takes one. Those that are not taken become children of
// the schedule, so an offer must be a function of the schedule so far.
//
// The state lasts for one step, so it is not in the undo log.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "runtime_api/messages.h"

namespace heddle::runtime {

class DeviationOffers {
 public:
  // Offers the deviations of `kind` with the indexes below `count`, and returns the index taken.
  // Only a step's first offer of each kind counts; from kOtherReuse on, its first of each index.
  std::optional<uint32_t> offer(ChoiceKind kind, uint32_t count = 1);
  std::optional<uint32_t> offer(ChoiceKind kind, const ThreadSet& indexes);
  // Offers `count` more deviations of `kind`, whose indexes follow those of the step's earlier
  // offers. Returns a number below `count`. Requires can_append_offer.
  std::optional<uint32_t> append_offer(ChoiceKind kind, uint32_t count);
  bool can_append_offer(ChoiceKind kind, uint32_t count) const {
    return taken_kinds_ < get_kind_bit(kind) &&
           get_offered_indexes(kind).size() + count <= Choice::kIndexLimit;
  }

  // For a deviation that must take effect before it can be offered. Returns the index that the
  // step's last offer, of `kind`, will take if it has that index. Sampling selects among
  // `sampled_indexes`.
  std::optional<uint32_t> predict_index(ChoiceKind kind, const ThreadSet& sampled_indexes);
  bool may_deviate() const { return !forced_.empty() || random_bits_ != 0; }

  uint32_t get_step() const { return step_; }
  bool is_offered(ChoiceKind kind) const { return (offered_kinds_ & get_kind_bit(kind)) != 0; }
  bool is_taken(ChoiceKind kind) const { return (taken_kinds_ & get_kind_bit(kind)) != 0; }
  std::span<const runtime_api::Deviation> get_taken_deviations() const {
    return {taken_.data(), static_cast<size_t>(std::popcount(taken_kinds_))};
  }
  // Describes the deviation that was taken last.
  void set_store_steps(uint32_t older_store_step, uint32_t newer_store_step);

  // The remaining functions are for the schedule driver. `forced` has the step's deviations.
  void begin_step(uint32_t step, std::span<const PrefixEntry> forced = {}) {
    step_ = step;
    forced_ = forced;
    offered_kinds_ = taken_kinds_ = child_kinds_ = 0;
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
    return is_offered(kind) ? offered_indexes_[static_cast<size_t>(kind)] : ThreadSet();
  }
  std::optional<uint32_t> choose_index(ChoiceKind kind, const ThreadSet& indexes);

  uint32_t step_ = 0;
  // Masks of get_kind_bit.
  uint32_t offered_kinds_ = 0;
  uint32_t taken_kinds_ = 0;
  uint32_t child_kinds_ = 0;
  uint64_t random_bits_ = 0;
  std::span<const PrefixEntry> forced_;
  PrefixEntry predicted_entry_;
  std::array<ThreadSet, kChoiceKindNames.size()> offered_indexes_;
  std::array<ThreadSet, kChoiceKindNames.size()> child_indexes_;
  std::array<runtime_api::Deviation, kChoiceKindNames.size()> taken_;
};

}  // namespace heddle::runtime
