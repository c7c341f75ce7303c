#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "rpc/grpc_protocol.h"

namespace heddle {

// A directory with an authority's ca.crt and ca.key, and NAME.crt and NAME.key of each holder.
// Only issuing needs ca.key.
class CertificateAuthority {
 public:
  explicit CertificateAuthority(std::filesystem::path directory)
      : directory_(std::move(directory)) {}

  // Creates the files of `name`, and of the authority, unless they exist. `server_names` are the
  // DNS names and IP addresses that the holder may serve under; a certificate with other names is
  // replaced.
  void issue_certificate(const std::string& name, std::string_view role_name,
                         const std::vector<std::string>& server_names) const;

  // Removes the certificates of the authority and of all holders, and the holders' keys, so that
  // issue_certificate creates a new authority. Throws kInvalidInput if ca.key is absent.
  void discard_certificates() const;

  TlsIdentity load_identity(const std::string& name) const;

  // Copies what load_identity(name) reads, and so no other private key.
  void export_identity(const std::string& name, const CertificateAuthority& destination) const;

  std::string get_authority_path() const { return get_certificate_path(kAuthorityName); }
  std::string get_certificate_path(const std::string& name) const;
  std::string get_key_path(const std::string& name) const;

 private:
  static constexpr char kAuthorityName[] = "ca";

  void create_certificate(const std::string& name, const std::string& common_name,
                          const std::vector<std::string>& server_names) const;

  std::filesystem::path directory_;
};

}  // namespace heddle
