#include "runtime/host/model/deviation_offers.h"

#include <algorithm>
#include <utility>

#include "runtime/host/support/thread_sets.h"

namespace heddle::runtime {
namespace {

ThreadSet make_index_range(uint32_t first_index, uint32_t count) {
  return make_range_below(std::min(first_index + count, Choice::kIndexLimit)) -
         make_range_below(first_index);
}

}  // namespace

std::optional<uint32_t> DeviationOffers::offer(ChoiceKind kind, uint32_t count) {
  return offer(kind, make_index_range(0, count));
}

std::optional<uint32_t> DeviationOffers::offer_unbounded(ChoiceKind kind, uint32_t count) {
  constexpr uint32_t kLastIndex = Choice::kIndexLimit - 1;
  constexpr uint32_t kMaxPartCount = kLastIndex / 2;
  std::optional<uint32_t> number = offer(kind, count);
  if (number != kLastIndex) return number;

  // Each further entry selects a part of the numbers from `begin` to below `end`, and stands for
  // its last one. Consecutive entries must differ, so they alternate between two ranges of indexes.
  uint32_t begin = kLastIndex;
  uint32_t end = count - 1;
  for (uint32_t first_index = 0; begin < end; first_index = kMaxPartCount - first_index) {
    const uint32_t part_size = (end - begin - 1) / kMaxPartCount + 1;
    offered_kinds_ &= ~get_kind_bit(kind);
    number = offer(kind, make_index_range(first_index, (end - begin - 1) / part_size + 1));
    if (!number) break;
    begin += (*number - first_index) * part_size;
    end = std::min(begin + part_size, end) - 1;
  }
  offered_indexes_[static_cast<size_t>(kind)] = make_index_range(0, Choice::kIndexLimit);
  return end;
}

std::optional<uint32_t> DeviationOffers::append_offer(ChoiceKind kind, uint32_t count) {
  const uint32_t first_index = get_offered_indexes(kind).size();
  const std::optional<uint32_t> index = offer(kind, make_index_range(first_index, count));
  if (!index) return std::nullopt;
  return *index - first_index;
}

std::optional<uint32_t> DeviationOffers::offer(ChoiceKind kind, const ThreadSet& indexes) {
  const ThreadSet earlier_indexes = get_offered_indexes(kind);
  const ThreadSet new_indexes = indexes - earlier_indexes;
  if (new_indexes.empty()) return std::nullopt;
  offered_indexes_[static_cast<size_t>(kind)] = earlier_indexes | new_indexes;
  offered_kinds_ |= get_kind_bit(kind);
  const std::optional<uint32_t> index = choose_index(kind, new_indexes);
  index ? add_deviation({kind, *index}) : add_children(kind, new_indexes);
  return index;
}

void DeviationOffers::add_children(ChoiceKind kind, const ThreadSet& indexes) {
  if (indexes.empty()) return;
  ThreadSet& children = child_indexes_[static_cast<size_t>(kind)];
  children = (child_kinds_ & get_kind_bit(kind)) != 0 ? children | indexes : indexes;
  child_kinds_ |= get_kind_bit(kind);
}

void DeviationOffers::add_deviation(Choice choice) {
  taken_.push_back({step_, choice});
  // The earlier offers are children of an ancestor.
  parent_child_kinds_ = std::exchange(child_kinds_, 0);
}

std::optional<uint32_t> DeviationOffers::take_tentatively(ChoiceKind kind, const ThreadSet& indexes,
                                                          const ThreadSet& sampled_indexes) {
  const ThreadSet& candidates = forced_.empty() ? sampled_indexes : indexes;
  if (candidates.empty()) return std::nullopt;
  const std::optional<uint32_t> index = choose_index(kind, candidates);
  if (index) add_deviation({kind, *index});
  return index;
}

void DeviationOffers::revoke_last_deviation() {
  taken_.pop_back();
  child_kinds_ |= parent_child_kinds_;
}

std::optional<uint32_t> DeviationOffers::choose_index(ChoiceKind kind, const ThreadSet& indexes) {
  if (!forced_.empty()) {
    const Choice choice = forced_.front().choice;
    if (choice.get_kind() != kind || !choice.is_valid() || !indexes.contains(choice.get_index())) {
      return std::nullopt;
    }
    forced_ = forced_.subspan(1);
    return choice.get_index();
  }
  // One offer in four is declined, so that the step's later offers can be taken.
  const bool is_declined = random_bits_ % 4 == 0;
  random_bits_ /= 4;
  if (is_declined) return std::nullopt;
  auto index = indexes.begin();
  for (uint32_t count = random_bits_ % indexes.size(); count > 0; --count) ++index;
  random_bits_ = 0;
  return *index;
}

void DeviationOffers::set_store_steps(uint32_t older_store_step, uint32_t newer_store_step) {
  for (runtime_api::Deviation& deviation : taken_) {
    if (deviation.choice.get_kind() != taken_.back().choice.get_kind()) continue;
    deviation.older_store_step = older_store_step;
    deviation.newer_store_step = newer_store_step;
  }
}

void DeviationOffers::append_spans(std::vector<SwitchPointSpan>& spans) const {
  for (uint32_t kinds = child_kinds_; kinds != 0; kinds -= std::bit_floor(kinds)) {
    const size_t number = std::bit_width(kinds) - 1;
    // A temporary span would be loaded right after its narrower stores, which stalls.
    SwitchPointSpan& span = spans.emplace_back();
    span.first_step = step_;
    span.step_count = 1;
    span.alternatives = child_indexes_[number];
    span.is_preemption = true;
    span.kind = static_cast<ChoiceKind>(number);
  }
}

}  // namespace heddle::runtime
