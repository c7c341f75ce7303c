#pragma once

namespace heddle::runtime {

// Call before the thread leaves frames without returning from them. Their marks would make the
// accesses of later frames suspect, which costs time but gives no finding.
void unmark_live_frames();

}  // namespace heddle::runtime
