#pragma once

#include "runtime_api/messages.h"

namespace heddle {

// Whether the fields of `response` are in range and answer `request`. The program under test shares
// the runtime's address space, so it can corrupt or forge any message.
bool is_valid_response(const runtime_api::BatchRequest& request,
                       const runtime_api::BatchResponse& response);

}  // namespace heddle
