#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "rpc/grpc_protocol.h"

namespace heddle {

// Further attributes of a certificate's subject: their short names and values.
using SubjectAttributes = std::vector<std::pair<std::string, std::string>>;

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
                         const std::vector<std::string>& server_names,
                         const SubjectAttributes& attributes = {}) const;

  // Removes the certificates of the authority and of all holders, and the holders' keys, so that
  // issue_certificate creates a new authority. Throws kInvalidInput if ca.key is absent.
  void discard_certificates() const;

  // Throws kInvalidInput if ca.key is absent, as in a bundle.
  void check_key_exists() const;

  // Revokes those of `paths`, each a copy of some NAME.crt, that this authority has issued. If one
  // is the current certificate of NAME, issue_certificate then creates a new key.
  void revoke_certificates(const std::vector<std::filesystem::path>& paths) const;

  // Whether `path`, a copy of some NAME.crt, is the current certificate of NAME.
  bool is_current_certificate(const std::filesystem::path& path) const;

  // The list follows its file. Throws kInvalidInput if that is damaged.
  RevocationList load_revocation_list() const;
  TlsIdentity load_identity(const std::string& name) const;

  // Copies what load_identity reads for `names`, and so no other private key.
  void export_identities(const std::vector<std::string>& names,
                         const CertificateAuthority& destination) const;

  std::string get_authority_path() const { return get_certificate_path(kAuthorityName); }
  std::string get_certificate_path(const std::string& name) const;
  std::string get_key_path(const std::string& name) const;
  // The revoked certificates as a CRL, for etcd. The file exists only if there are any.
  std::string get_revocation_list_path() const { return directory_ / "revoked.crl"; }

 private:
  static constexpr char kAuthorityName[] = "ca";

  std::string get_revoked_path() const { return directory_ / "revoked.pem"; }
  std::string read_revoked_certificates() const;
  // Omits the revoked certificates.
  TlsIdentity read_key_files(const std::string& name) const;
  void create_certificate(const std::string& name, const SubjectAttributes& subject,
                          const std::vector<std::string>& server_names) const;

  std::filesystem::path directory_;
};

}  // namespace heddle
