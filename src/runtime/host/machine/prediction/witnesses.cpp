// Creates the witness of an executed schedule, and compares a predicted schedule with it.

#include "runtime/host/machine/prediction/predicting_machine.h"

namespace heddle::runtime {

ContentHash PredictingMachine::compute_witness_key() const {
  uint64_t probed_hash_sum = 0;
  for (const TrackedWord* word : words_.get_probed_words()) {
    probed_hash_sum += hash_bytes(&word->address, sizeof word->address);
  }
  SequenceHash hash;
  hash.add_word(probed_hash_sum);
  for (ThreadId thread = 0; thread < schedule_.thread_count; ++thread) {
    hash.add_hash(threads_[thread].calls.get_value());
  }
  return hash.get_value();
}

void PredictingMachine::record_witness() {
  if (!is_recording_ || schedule_.is_unpredictable != 0) return;
  std::vector<Witness::ProbedWrite> probed_writes;
  for (ExecutedSegment& segment : std::span(segments_, schedule_.segment_count)) {
    if (segment.tracked_word_count != words_.get_word_count()) list_tracked_writes(segment);
    for (const TrackedWrite* write = segment.writes; write != nullptr; write = write->next) {
      if (write->word->is_probed == 0) continue;
      probed_writes.push_back({segment.step, write->hash_in_call(segment.response->key)});
    }
  }
  const ContentHash key = compute_witness_key();
  const Witness*& first = witnesses_[key.low];
  first =
      &arena_.store_object(Witness{key, &step_log_.save_steps(arena_),
                                   arena_.store_array<Witness::ProbedWrite>(probed_writes), first});
}

bool PredictingMachine::is_prediction_confirmed() {
  // Schedules with one key differ in an order that changes no response.
  constexpr int kMaxWitnessesPerKey = 16;
  if (schedule_.is_unpredictable != 0) return false;
  const ContentHash key = compute_witness_key();
  const auto entry = witnesses_.find(key.low);
  const Witness* witness = entry != witnesses_.end() ? entry->second : nullptr;
  for (int count = 0; witness != nullptr && count < kMaxWitnessesPerKey; ++count) {
    if (witness->key == key && matches_witness(*witness)) return true;
    witness = witness->next;
  }
  return false;
}

bool PredictingMachine::matches_witness(const Witness& witness) {
  uint64_t difference = 0;
  for (const auto& [step, hash] : witness.probed_writes) {
    if (get_step_index(step) >= step_log_.get_step_count()) difference += hash;
  }
  for (const TrackedWord* word : words_.get_probed_words()) {
    difference -= word->overlay.write_hash_sum;
  }
  if (difference != 0) return false;
  const auto get_index = [this](ThreadStep step) { return get_step_index(step); };
  return !conflicts_.may_swap_conflict(*witness.steps, get_index);
}

}  // namespace heddle::runtime
