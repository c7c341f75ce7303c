// The results of single starts of a program. Each is a function of the state in which the start
// begins, and of its part of the prefix.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <unordered_map>

#include "runtime_api/messages.h"

namespace heddle {

// Equal values are taken to mean equal inputs.
using StartHash = std::array<uint64_t, 2>;

struct HashedCrashState {
  runtime_api::CrashState state;
  StartHash hash;  // Of the image, which includes the crash count.
};

struct StartResult {
  runtime_api::ScheduleResult result;                   // Without its crash_state.
  std::shared_ptr<const HashedCrashState> final_state;  // Null unless the start has crashed.
};

StartResult make_start_result(runtime_api::ScheduleResult result);

class StartCache {
 public:
  // `state` is null for a schedule's first start.
  static StartHash make_key(const HashedCrashState* state, runtime_api::TraceDetail trace_detail,
                            std::span<const PrefixEntry> prefix);

  // Returns null if there is none.
  std::shared_ptr<const StartResult> find_result(const StartHash& key) const;
  // Ignores a result that may depend on the machine. A full cache is emptied.
  void add_result(const StartHash& key, StartResult start);

 private:
  struct FirstWord {
    size_t operator()(const StartHash& hash) const noexcept { return hash[0]; }
  };

  std::unordered_map<StartHash, std::shared_ptr<const StartResult>, FirstWord> results_;
  // Many results end in one state.
  std::unordered_map<StartHash, std::shared_ptr<const HashedCrashState>, FirstWord> states_;
  size_t size_bytes_ = 0;
};

}  // namespace heddle
