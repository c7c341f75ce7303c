#include "base/hash.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>

#include "base/error.h"
#include "base/file.h"
#include "base/text.h"

namespace heddle {
namespace {

void check_hash_result(bool is_ok) {
  if (!is_ok) throw Error(ErrorCode::kInternal, "OpenSSL cannot compute SHA-256");
}

}  // namespace

ContentHasher::ContentHasher() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  check_hash_result(context_ && EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) == 1);
}

void ContentHasher::add_bytes(std::string_view bytes) {
  check_hash_result(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

std::string ContentHasher::finish_hash() {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  check_hash_result(EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr) == 1);
  return encode_hex({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

std::string compute_content_hash(std::string_view bytes) {
  ContentHasher hasher;
  hasher.add_bytes(bytes);
  return hasher.finish_hash();
}

std::string compute_file_hash(const std::filesystem::path& path) {
  ContentHasher hasher;
  read_file_blocks(path, [&](std::string_view block) { hasher.add_bytes(block); });
  return hasher.finish_hash();
}

bool is_content_hash(std::string_view text) {
  return text.size() == size_t{2} * SHA256_DIGEST_LENGTH &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace heddle
