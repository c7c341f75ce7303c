#include "rpc/caller.h"

#include <openssl/pem.h>

#include <array>
#include <memory>

#include "base/error.h"

namespace heddle {

Caller read_caller(std::string_view pem_certificate) {
  const std::unique_ptr<BIO, decltype(&BIO_free_all)> input(
      BIO_new_mem_buf(pem_certificate.data(), static_cast<int>(pem_certificate.size())),
      BIO_free_all);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr), X509_free);
  if (!certificate) throw Error(ErrorCode::kInvalidInput, "cannot read the caller's certificate");
  const auto read_attribute = [&](const char* name) {
    std::array<char, 128> value{};
    X509_NAME_get_text_by_NID(X509_get_subject_name(certificate.get()), OBJ_txt2nid(name),
                              value.data(), value.size());
    return std::string(value.data());
  };
  const std::string user_name = read_attribute(kUserNameAttribute);
  if (user_name.empty()) return {kDefaultUserName, kDefaultUserName};
  return {user_name, read_attribute(kTeamAttribute),
          read_attribute(kTitleAttribute) == kAdministratorTitle};
}

}  // namespace heddle
