#pragma once

#include <string>
#include <string_view>

namespace heddle {

// Returns the SHA-256 hash of `bytes` as 64 lowercase hexadecimal digits.
std::string compute_content_hash(std::string_view bytes);

// Whether `text` has the form that compute_content_hash returns, and so is safe as a file name.
bool is_content_hash(std::string_view text);

}  // namespace heddle
