#include "runtime/host/model/deviation_offers.h"

namespace heddle::runtime {

std::optional<uint32_t> DeviationOffers::offer(ChoiceKind kind, uint32_t count) {
  ThreadSet indexes;
  for (uint32_t index = 0; index < count && index < Choice::kIndexLimit; ++index) {
    indexes.insert(index);
  }
  return offer(kind, indexes);
}

std::optional<uint32_t> DeviationOffers::offer(ChoiceKind kind, const ThreadSet& indexes) {
  const uint32_t kind_bit = get_kind_bit(kind);
  // No prefix has a deviation after one of a higher kind at the same step.
  if (indexes.empty() || is_offered(kind) || taken_kinds_ > kind_bit) return std::nullopt;
  offered_kinds_ |= kind_bit;
  const std::optional<uint32_t> index = choose_index(kind, indexes);
  if (!index) {
    child_kinds_ |= kind_bit;
    indexes_by_kind_[static_cast<size_t>(kind)] = indexes;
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
  for (size_t number = indexes_by_kind_.size(); number-- > 0;) {
    const auto kind = static_cast<ChoiceKind>(number);
    if ((child_kinds_ & get_kind_bit(kind)) == 0) continue;
    spans.push_back({step_, 1, indexes_by_kind_[number], true, kind});
  }
}

}  // namespace heddle::runtime
