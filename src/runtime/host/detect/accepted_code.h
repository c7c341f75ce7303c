// The code whose races the user accepts. guest/sanitizer/accepted_accesses.h makes its accesses
// steps. A program without such code stays as it is.
#pragma once

#include <span>

#include "runtime_api/messages.h"

namespace heddle::runtime {

// Patches the program. Call it once, before the program runs. With `covers_other_code`, all code
// calls the replacements of the callbacks, whatever `modules` has.
void redirect_accepted_code(std::span<const runtime_api::AcceptedCode> modules,
                            bool covers_other_code);

// Whether a race: rule matches a frame of `stack`.
bool has_accepted_frame(const runtime_api::Stack& stack);

// Whether a function with no_sanitize("thread") contains `code_address`.
bool is_unsanitized_code(uint64_t code_address);

}  // namespace heddle::runtime
