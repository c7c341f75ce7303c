#include "base/hash.h"

#include <openssl/sha.h>

#include <array>

#include "base/error.h"
#include "base/text.h"

namespace heddle {

std::string compute_content_hash(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  if (!SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data())) {
    throw Error(ErrorCode::kInternal, "OpenSSL cannot compute SHA-256");
  }
  return encode_hex({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

bool is_content_hash(std::string_view text) {
  return text.size() == size_t{2} * SHA256_DIGEST_LENGTH &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace heddle
