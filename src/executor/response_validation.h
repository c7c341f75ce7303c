#pragma once

#include "control/messages.h"

namespace heddle {

// Whether the fields of `response` are in range and answer `request`. The program under test shares
// the runtime's address space, so it can corrupt or forge any message.
bool is_valid_response(const control::BatchRequest& request,
                       const control::BatchResponse& response);

}  // namespace heddle
