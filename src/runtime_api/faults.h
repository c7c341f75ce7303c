// The parts of messages.h that concern faults.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "search/schedule/prefix.h"

namespace heddle::runtime_api {

// A part of the code of one binary.
struct CodeRanges {
  std::string library_name;  // Empty for the executable.
  // The begin and end of each range, as ascending addresses in the file.
  std::vector<uint64_t> boundaries;

  bool operator==(const CodeRanges&) const = default;
  void visit_fields(auto& visit) { visit(library_name, boundaries); }
};

// What outlasts a process that ChoiceKind::kCrash or kPowerLoss has ended.
struct CrashState {
  uint32_t crash_count = 0;  // In the schedule so far. If it is 0, there is no state.
  // The files and the standard output; see guest/kernel/faults/crash_image.h. Only the runtime
  // parses it.
  std::string image;

  void visit_fields(auto& visit) { visit(crash_count, image); }
};

// A phrase that explains a fault which the schedule has taken.
struct FaultNote {
  static constexpr uint32_t kNoStep = UINT32_MAX;

  PrefixEntry fault;
  std::string text;
  // If the phrase names a change that a power loss has undone, the step that made it.
  uint32_t change_step = kNoStep;

  void visit_fields(auto& visit) { visit(fault, text, change_step); }
};

}  // namespace heddle::runtime_api
