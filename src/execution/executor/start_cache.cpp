#include "execution/executor/start_cache.h"

#include <xxhash.h>

#include "execution/executor/memory_budget.h"
#include "runtime_api/wire.h"

namespace heddle {
namespace {

constexpr uint64_t kMemoryBudgetDivisor = 16;

template <typename Element>
StartHash hash_elements(std::span<const Element> elements) {
  static_assert(std::has_unique_object_representations_v<Element>);
  const XXH128_hash_t hash = XXH3_128bits(elements.data(), elements.size_bytes());
  return {hash.low64, hash.high64};
}

}  // namespace

StartResult make_start_result(runtime_api::ScheduleResult result) {
  runtime_api::CrashState state = std::exchange(result.crash_state, {});
  if (result.summary.status != runtime_api::ScheduleStatus::kExecuted || state.crash_count == 0) {
    return {std::move(result)};
  }
  const StartHash hash = hash_elements<char>(state.image);
  return {std::move(result),
          std::make_shared<HashedCrashState>(HashedCrashState{std::move(state), hash})};
}

StartHash StartCache::make_key(const HashedCrashState* state, runtime_api::TraceDetail trace_detail,
                               std::span<const PrefixEntry> prefix) {
  const std::array parts{state != nullptr ? state->hash : StartHash(), hash_elements(prefix),
                         StartHash{static_cast<uint64_t>(trace_detail)}};
  return hash_elements<StartHash>(parts);
}

std::shared_ptr<const StartResult> StartCache::find_result(const StartHash& key) const {
  const auto entry = results_.find(key);
  return entry != results_.end() ? entry->second : nullptr;
}

void StartCache::add_result(const StartHash& key, StartResult start) {
  runtime_api::ScheduleSummary& summary = start.result.summary;
  if (summary.status == runtime_api::ScheduleStatus::kFailed ||
      summary.status == runtime_api::ScheduleStatus::kNeedsReplay ||
      summary.exceeded_limit != runtime_api::kNoLimit || results_.contains(key)) {
    return;
  }
  if (size_bytes_ > get_job_memory_budget_bytes() / kMemoryBudgetDivisor) *this = {};
  summary.is_reused = true;
  start.result.recovery_fallback_cause.clear();
  if (start.final_state) {
    const auto [entry, is_new] = states_.emplace(start.final_state->hash, start.final_state);
    start.final_state = entry->second;
    if (is_new) size_bytes_ += start.final_state->state.image.size();
  }
  runtime_api::Encoder encoder;
  encoder(start.result);
  size_bytes_ += sizeof key + sizeof start + encoder.bytes.size();
  results_.emplace(key, std::make_shared<StartResult>(std::move(start)));
}

}  // namespace heddle
