#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

struct evp_md_ctx_st;

namespace heddle {

// Returns the SHA-256 hash of `bytes` as 64 lowercase hexadecimal digits.
std::string compute_content_hash(std::string_view bytes);

// Returns compute_content_hash of the file's content. Throws as read_file.
std::string compute_file_hash(const std::filesystem::path& path);

// Computes compute_content_hash of bytes that arrive in parts.
class ContentHasher {
 public:
  ContentHasher();
  void add_bytes(std::string_view bytes);
  std::string finish_hash();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

// Whether `text` has the form that compute_content_hash returns, and so is safe as a file name.
bool is_content_hash(std::string_view text);

}  // namespace heddle
