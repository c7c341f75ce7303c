#include "cluster/node/certificate_authority.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <random>

#include "base/error.h"
#include "base/file.h"

namespace heddle {
namespace {

constexpr int kValidityDays = 3650;
constexpr int kClockSkewDays = 7;

template <typename Object>
using OpenSslPointer = std::unique_ptr<Object, void (*)(Object*)>;

void check_openssl(bool is_ok) {
  if (is_ok) return;
  throw Error(ErrorCode::kInvalidInput, std::string("cannot issue a certificate: ") +
                                            ERR_error_string(ERR_get_error(), nullptr));
}

template <typename Object>
OpenSslPointer<Object> take_ownership(Object* object, void (*free_object)(Object*)) {
  check_openssl(object != nullptr);
  return {object, free_object};
}

template <typename Object, typename Reader>
OpenSslPointer<Object> read_pem(const std::string& path, Reader read,
                                void (*free_object)(Object*)) {
  const std::string text = read_file(path);
  const auto input = take_ownership(BIO_new_mem_buf(text.c_str(), -1), BIO_free_all);
  return take_ownership(read(input.get(), nullptr, nullptr, nullptr), free_object);
}

template <typename Writer>
std::string encode_object(Writer write) {
  const auto output = take_ownership(BIO_new(BIO_s_mem()), BIO_free_all);
  check_openssl(write(output.get()));
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

std::string format_alternative_names(const std::vector<std::string>& server_names) {
  std::string text;
  for (const std::string& name : server_names) {
    if (!text.empty()) text += ",";
    if (name.starts_with('[')) {
      text += "IP:" + name.substr(1, name.size() - 2);
    } else {
      text += (name.find_first_not_of("0123456789.") == std::string::npos ? "IP:" : "DNS:") + name;
    }
  }
  return text;
}

bool has_server_names(const std::string& path, const std::vector<std::string>& server_names) {
  if (server_names.empty()) return true;
  const auto certificate = read_pem(path, PEM_read_bio_X509, X509_free);
  const std::string names = format_alternative_names(server_names);
  const auto expected =
      take_ownership(X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, names.c_str()),
                     X509_EXTENSION_free);
  X509_EXTENSION* actual = X509_get_ext(
      certificate.get(), X509_get_ext_by_NID(certificate.get(), NID_subject_alt_name, -1));
  return actual != nullptr && ASN1_OCTET_STRING_cmp(X509_EXTENSION_get_data(actual),
                                                    X509_EXTENSION_get_data(expected.get())) == 0;
}

OpenSslPointer<X509> make_certificate(const SubjectAttributes& subject, EVP_PKEY* key) {
  auto owner = take_ownership(X509_new(), X509_free);
  X509* certificate = owner.get();
  std::random_device random;
  const uint64_t serial_number = std::uniform_int_distribution<uint64_t>(1)(random);
  check_openssl(X509_set_version(certificate, X509_VERSION_3) &&
                ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) &&
                X509_time_adj_ex(X509_getm_notBefore(certificate), -kClockSkewDays, 0, nullptr) &&
                X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) &&
                X509_set_pubkey(certificate, key));
  for (const auto& [name, value] : subject) {
    check_openssl(X509_NAME_add_entry_by_txt(
        X509_get_subject_name(certificate), name.c_str(), MBSTRING_ASC,
        reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0));
  }
  return owner;
}

// A certificate that is its own issuer becomes an authority.
void sign_certificate(X509* certificate, const std::vector<std::string>& server_names, X509* issuer,
                      EVP_PKEY* issuer_key) {
  check_openssl(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const auto add_extension = [&](int identifier, const std::string& value) {
    const auto extension = take_ownership(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()), X509_EXTENSION_free);
    check_openssl(X509_add_ext(certificate, extension.get(), -1));
  };
  add_extension(NID_subject_key_identifier, "hash");
  if (certificate == issuer) {
    add_extension(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
    add_extension(NID_key_usage, "critical,keyCertSign");
  } else {
    add_extension(NID_authority_key_identifier, "keyid");
    add_extension(NID_basic_constraints, "critical,CA:FALSE");
    add_extension(NID_key_usage, "critical,digitalSignature");
    add_extension(NID_ext_key_usage, server_names.empty() ? "clientAuth" : "clientAuth,serverAuth");
  }
  if (!server_names.empty()) {
    add_extension(NID_subject_alt_name, format_alternative_names(server_names));
  }
  check_openssl(X509_sign(certificate, issuer_key, EVP_sha256()) > 0);
}

bool is_issued_by(const std::string& certificate_path, const std::string& authority_key_path) {
  return X509_verify(read_pem(certificate_path, PEM_read_bio_X509, X509_free).get(),
                     read_pem(authority_key_path, PEM_read_bio_PrivateKey, EVP_PKEY_free).get()) ==
         1;
}

// Returns the DER form.
std::string encode_revocation_list(const RevocationList& revoked_certificates,
                                   const std::string& authority_path,
                                   const std::string& authority_key_path) {
  const auto list = take_ownership(X509_CRL_new(), X509_CRL_free);
  const auto now = take_ownership(X509_gmtime_adj(nullptr, 0), ASN1_TIME_free);
  const auto serial_numbers = revoked_certificates.get_serial_numbers();
  for (const std::string& octets : *serial_numbers) {
    const auto number =
        take_ownership(BN_bin2bn(reinterpret_cast<const unsigned char*>(octets.data()),
                                 static_cast<int>(octets.size()), nullptr),
                       BN_free);
    const auto serial_number =
        take_ownership(BN_to_ASN1_INTEGER(number.get(), nullptr), ASN1_INTEGER_free);
    auto entry = take_ownership(X509_REVOKED_new(), X509_REVOKED_free);
    check_openssl(X509_REVOKED_set_serialNumber(entry.get(), serial_number.get()) &&
                  X509_REVOKED_set_revocationDate(entry.get(), now.get()) &&
                  X509_CRL_add0_revoked(list.get(), entry.release()));
  }
  const auto authority = read_pem(authority_path, PEM_read_bio_X509, X509_free);
  const auto key = read_pem(authority_key_path, PEM_read_bio_PrivateKey, EVP_PKEY_free);
  check_openssl(X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) &&
                X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(authority.get())) &&
                X509_CRL_set1_lastUpdate(list.get(), now.get()) &&
                X509_CRL_sign(list.get(), key.get(), EVP_sha256()) > 0);
  return encode_object([&](BIO* output) { return i2d_X509_CRL_bio(output, list.get()); });
}

std::string format_certificate(const X509* certificate) {
  return encode_object([&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
}

}  // namespace

std::string CertificateAuthority::get_certificate_path(const std::string& name) const {
  return directory_ / (name + ".crt");
}

std::string CertificateAuthority::get_key_path(const std::string& name) const {
  return directory_ / (name + ".key");
}

void CertificateAuthority::issue_certificate(const std::string& name, std::string_view role_name,
                                             const std::vector<std::string>& server_names,
                                             const SubjectAttributes& attributes) const {
  create_certificate(kAuthorityName, {{"CN", "Heddle authority"}}, {});
  SubjectAttributes subject = attributes;
  subject.emplace_back("CN", role_name);
  create_certificate(name, subject, server_names);
}

void CertificateAuthority::create_certificate(const std::string& name,
                                              const SubjectAttributes& subject,
                                              const std::vector<std::string>& server_names) const {
  const std::string path = get_certificate_path(name);
  if (std::filesystem::exists(path) && has_server_names(path, server_names)) return;
  std::filesystem::create_directories(directory_);
  const auto key = take_ownership(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const auto certificate = make_certificate(subject, key.get());
  if (name == kAuthorityName) {
    sign_certificate(certificate.get(), server_names, certificate.get(), key.get());
  } else {
    sign_certificate(
        certificate.get(), server_names,
        read_pem(get_authority_path(), PEM_read_bio_X509, X509_free).get(),
        read_pem(get_key_path(kAuthorityName), PEM_read_bio_PrivateKey, EVP_PKEY_free).get());
  }
  const std::string key_text = encode_object([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  write_file_durably(get_key_path(name), key_text, 0600);
  write_file_durably(path, format_certificate(certificate.get()));
}

std::string CertificateAuthority::read_revoked_certificates() const {
  return std::filesystem::exists(get_revoked_path()) ? read_file(get_revoked_path()) : "";
}

RevocationList CertificateAuthority::load_revocation_list() const try {
  RevocationList list(read_revoked_certificates());
  list.follow_file(get_revoked_path());
  return list;
} catch (const Error& error) {
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("cannot load the revoked certificates in {}: {}; restore the file from "
                          "another bundle of this cluster",
                          get_revoked_path(), error.what()));
}

bool CertificateAuthority::is_current_certificate(const std::filesystem::path& path) const {
  const std::string current_path = get_certificate_path(path.stem());
  return std::filesystem::exists(current_path) &&
         read_serial_number(read_file(current_path)) == read_serial_number(read_file(path));
}

void CertificateAuthority::revoke_certificates(
    const std::vector<std::filesystem::path>& paths) const {
  const std::string key_path = get_key_path(kAuthorityName);
  const auto key = read_pem(key_path, PEM_read_bio_PrivateKey, EVP_PKEY_free);
  std::string new_text;
  std::vector<std::string> current_paths;
  for (const std::filesystem::path& path : paths) {
    try {
      const auto certificate = read_pem(path, PEM_read_bio_X509, X509_free);
      if (X509_verify(certificate.get(), key.get()) != 1) continue;
      new_text += format_certificate(certificate.get());
      if (is_current_certificate(path)) current_paths.push_back(get_certificate_path(path.stem()));
    } catch (const Error& error) {
      throw Error(error.get_code(), "cannot revoke " + path.string() + ": " + error.what());
    }
  }
  if (new_text.empty()) return;
  load_revocation_list();
  std::string text = read_revoked_certificates();
  if (!text.empty() && !text.ends_with('\n')) text += '\n';
  text += new_text;
  write_file_durably(get_revoked_path(), text);
  write_file_durably(get_revocation_list_path(),
                     encode_revocation_list(RevocationList(text), get_authority_path(), key_path));
  for (const std::string& path : current_paths) std::filesystem::remove(path);
}

void CertificateAuthority::check_key_exists() const {
  if (!std::filesystem::exists(get_key_path(kAuthorityName))) {
    throw Error(ErrorCode::kInvalidInput,
                get_key_path(kAuthorityName) +
                    " does not exist; name the directory of `heddle cluster init`, not a bundle");
  }
}

// ca.key stays until it is replaced, so that an interrupted rotation can be repeated.
void CertificateAuthority::discard_certificates() const {
  check_key_exists();
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    const std::string name = entry.path().stem();
    if (entry.path().extension() != ".crt" || name == kAuthorityName) continue;
    if (!is_issued_by(entry.path(), get_key_path(kAuthorityName))) continue;
    std::filesystem::remove(get_certificate_path(name));
    std::filesystem::remove(get_key_path(name));
  }
  std::filesystem::remove(get_authority_path());
}

TlsIdentity CertificateAuthority::load_identity(const std::string& name) const {
  TlsIdentity identity = read_key_files(name);
  identity.revoked_certificates = load_revocation_list();
  return identity;
}

TlsIdentity CertificateAuthority::read_key_files(const std::string& name) const {
  try {
    return {read_file(get_authority_path()), read_file(get_certificate_path(name)),
            read_file(get_key_path(name))};
  } catch (const Error& error) {
    throw Error(ErrorCode::kPermissionDenied,
                std::string(error.what()) + "; the cluster requires the certificate of " + name +
                    " from the bundle that `heddle cluster init` wrote");
  }
}

void CertificateAuthority::export_identities(const std::vector<std::string>& names,
                                             const CertificateAuthority& destination) const {
  if (names.empty()) return;
  std::filesystem::create_directories(destination.directory_);
  write_file_atomically(destination.get_authority_path(), read_file(get_authority_path()));
  for (const std::string& name : names) {
    const TlsIdentity identity = read_key_files(name);
    write_file_atomically(destination.get_certificate_path(name), identity.certificate);
    write_file_atomically(destination.get_key_path(name), identity.private_key, 0600);
  }
  const std::string revoked_text = read_revoked_certificates();
  if (revoked_text.empty()) return;
  write_file_atomically(destination.get_revoked_path(), revoked_text);
  write_file_atomically(destination.get_revocation_list_path(),
                        read_file(get_revocation_list_path()));
}

}  // namespace heddle
