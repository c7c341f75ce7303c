// The largest result of a schedule that a test process can send.
#pragma once

#include "runtime_api/messages.h"
#include "runtime_api/wire.h"

namespace heddle::runtime_api {

// The last sixteenth of a message is for the other fields.
inline constexpr size_t kMaxSpanCount =
    size_t{kMaxMessageBytes} / 16 * 15 / sizeof(SwitchPointSpan);

// Refuses a schedule with more than kMaxSpanCount spans of switch points, and removes them.
inline void refuse_oversized_result(ScheduleResult& result) {
  if (result.switch_points.size() <= kMaxSpanCount) return;
  if (result.summary.status == ScheduleStatus::kExecuted) {
    result.summary.status = ScheduleStatus::kRefused;
    result.detail = "the switch points of " + std::to_string(result.summary.step_count) +
                    " steps are too many for one record; set max_switch_step";
  }
  result.switch_points = std::vector<SwitchPointSpan>();
}

}  // namespace heddle::runtime_api
