#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>
#include <unordered_set>

namespace heddle {

// Returns the content octets of the serial number of the first certificate in `pem_text`. Throws
// kInvalidInput.
std::string read_serial_number(std::string_view pem_text);

// The revoked certificates of one authority. They are identified by serial number, because anyone
// can encode the signature of a certificate in a second valid way. Thread-safe.
class RevocationList {
 public:
  using SerialNumbers = std::unordered_set<std::string>;

  RevocationList() = default;
  // Throws kInvalidInput unless `pem_text` is blank or a sequence of intact certificates.
  explicit RevocationList(std::string_view pem_text);

  // From now on, each query also takes in the certificates that have been added to the file `path`.
  // A damaged version of it is logged and ignored. Later copies of this list share that state.
  void follow_file(std::string path);

  std::shared_ptr<const SerialNumbers> get_serial_numbers() const;

  // Unless the list is empty, an absent or unreadable certificate counts as revoked.
  bool is_revoked(std::string_view pem_certificate) const;
  bool is_revoked(const X509* certificate) const;

 private:
  struct FollowedFile;

  std::shared_ptr<const SerialNumbers> serial_numbers_ = std::make_shared<SerialNumbers>();
  std::shared_ptr<FollowedFile> file_;  // If set, it replaces serial_numbers_.
};

}  // namespace heddle
