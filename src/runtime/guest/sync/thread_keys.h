#pragma once

namespace heddle::runtime {

// Calls the destructors of the current thread's pthread keys.
void destroy_key_values();

}  // namespace heddle::runtime
