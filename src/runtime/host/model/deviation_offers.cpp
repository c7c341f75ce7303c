#include "runtime/host/model/deviation_offers.h"

#include <algorithm>

namespace heddle::runtime {
namespace {

ThreadSet make_index_range(uint32_t first_index, uint32_t count) {
  ThreadSet indexes;
  const uint32_t end = std::min(first_index + count, Choice::kIndexLimit);
  for (uint32_t index = first_index; index < end; ++index) indexes.insert(index);
  return indexes;
}

}  // namespace

std::optional<uint32_t> DeviationOffers::offer(ChoiceKind kind, uint32_t count) {
  return offer(kind, make_index_range(0, count));
}

std::optional<uint32_t> DeviationOffers::append_offer(ChoiceKind kind, uint32_t count) {
  const uint32_t first_index = get_offered_indexes(kind).size();
  const std::optional<uint32_t> index = offer(kind, make_index_range(first_index, count));
  if (!index) return std::nullopt;
  return *index - first_index;
}

std::optional<uint32_t> DeviationOffers::offer(ChoiceKind kind, const ThreadSet& indexes) {
  const uint32_t kind_bit = get_kind_bit(kind);
  // No prefix has a deviation after one of the same or a higher kind at the same step.
  if (taken_kinds_ >= kind_bit || (kind < ChoiceKind::kOtherReuse && is_offered(kind))) {
    return std::nullopt;
  }
  const ThreadSet earlier_indexes = get_offered_indexes(kind);
  const ThreadSet new_indexes = indexes - earlier_indexes;
  if (new_indexes.empty()) return std::nullopt;
  offered_indexes_[static_cast<size_t>(kind)] = earlier_indexes | new_indexes;
  offered_kinds_ |= kind_bit;
  const std::optional<uint32_t> index = choose_index(kind, new_indexes);
  if (!index) {
    ThreadSet& children = child_indexes_[static_cast<size_t>(kind)];
    children = (child_kinds_ & kind_bit) != 0 ? children | new_indexes : new_indexes;
    child_kinds_ |= kind_bit;
    return std::nullopt;
  }
  taken_[std::popcount(taken_kinds_)] = {step_, {kind, *index}};
  taken_kinds_ |= kind_bit;
  child_kinds_ = 0;  // The earlier offers are children of an ancestor.
  return index;
}

std::optional<uint32_t> DeviationOffers::predict_index(ChoiceKind kind,
                                                       const ThreadSet& sampled_indexes) {
  if (forced_.empty() && !sampled_indexes.empty()) {
    if (const std::optional<uint32_t> index = choose_index(kind, sampled_indexes)) {
      predicted_entry_ = {step_, {kind, *index}};
      forced_ = {&predicted_entry_, 1};
    }
  }
  if (forced_.empty() || forced_.back().choice.get_kind() != kind) return std::nullopt;
  return forced_.back().choice.get_index();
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
  runtime_api::Deviation& deviation = taken_[std::popcount(taken_kinds_) - 1];
  deviation.older_store_step = older_store_step;
  deviation.newer_store_step = newer_store_step;
}

void DeviationOffers::append_spans(std::vector<SwitchPointSpan>& spans) const {
  for (uint32_t kinds = child_kinds_; kinds != 0; kinds -= std::bit_floor(kinds)) {
    const size_t number = std::bit_width(kinds) - 1;
    spans.emplace_back() = {step_, 1, child_indexes_[number], true,
                            static_cast<ChoiceKind>(number)};
  }
}

}  // namespace heddle::runtime
