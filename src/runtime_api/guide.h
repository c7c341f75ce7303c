// A guide describes a schedule loosely, so that it stays usable when switches are removed from it.
#pragma once

#include <cstdint>
#include <vector>

#include "runtime_api/operation_kind.h"
#include "search/schedule/prefix.h"

namespace heddle::runtime_api {

// How a guided schedule chooses the thread after a step: the default one, or the one whose next
// step is first in the guide. Only kAnySwitch preempts.
enum class GuideChoice : uint8_t { kDefault, kFreeSwitch, kAnySwitch };

struct GuideStep {
  uint64_t object = 0;
  ThreadId thread = 0;
  OperationKind operation = OperationKind::kThreadStart;
  GuideChoice next_choice = GuideChoice::kDefault;
};

struct Guide {
  std::vector<GuideStep> steps;
  Prefix deviations;  // Their steps are indexes into `steps`.
  GuideChoice unknown_step_choice = GuideChoice::kDefault;

  void visit_fields(auto& visit) { visit(steps, deviations, unknown_step_choice); }
};

}  // namespace heddle::runtime_api
