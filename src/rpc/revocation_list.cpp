#include "rpc/revocation_list.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <sys/stat.h>

#include <array>
#include <mutex>
#include <optional>

#include "base/error.h"
#include "base/file.h"
#include "base/log.h"

namespace heddle {
namespace {

using PemInput = std::unique_ptr<BIO, decltype(&BIO_free_all)>;

PemInput open_pem_text(std::string_view pem_text) {
  return {BIO_new_mem_buf(pem_text.data(), static_cast<int>(pem_text.size())), BIO_free_all};
}

// d2i_X509 also decodes the public key, which takes 0.3 ms per certificate in OpenSSL 3.0.
std::optional<std::string> decode_serial_number(const unsigned char* position, int64_t size) {
  constexpr int kHeaderErrorFlag = 0x80;
  const unsigned char* const end = position + size;
  while (position < end) {
    int64_t length = 0;
    int tag = 0;
    int tag_class = 0;
    if (ASN1_get_object(&position, &length, &tag, &tag_class, end - position) & kHeaderErrorFlag) {
      break;
    }
    if (tag_class == V_ASN1_CONTEXT_SPECIFIC) {
      position += length;  // The version.
    } else if (tag == V_ASN1_INTEGER) {
      return std::string(reinterpret_cast<const char*>(position), length);
    } else if (tag != V_ASN1_SEQUENCE) {
      break;
    }
  }
  ERR_clear_error();
  return std::nullopt;
}

std::optional<std::string> read_next_serial_number(BIO* input) {
  unsigned char* data = nullptr;
  int64_t size = 0;
  if (PEM_bytes_read_bio(&data, &size, nullptr, PEM_STRING_X509, input, nullptr, nullptr) != 1) {
    ERR_clear_error();
    return std::nullopt;
  }
  std::optional<std::string> serial_number = decode_serial_number(data, size);
  OPENSSL_free(data);
  return serial_number;
}

size_t count_occurrences(std::string_view text, std::string_view part) {
  size_t count = 0;
  for (size_t offset = text.find(part); offset != std::string_view::npos;
       offset = text.find(part, offset + part.size())) {
    ++count;
  }
  return count;
}

}  // namespace

std::string read_serial_number(std::string_view pem_text) {
  if (auto serial_number = read_next_serial_number(open_pem_text(pem_text).get())) {
    return *serial_number;
  }
  throw Error(ErrorCode::kInvalidInput, "the text is not a certificate in PEM format");
}

RevocationList::RevocationList(std::string_view pem_text) {
  if (pem_text.find_first_not_of(" \t\r\n") == std::string_view::npos) return;
  auto serial_numbers = std::make_shared<SerialNumbers>();
  const PemInput input = open_pem_text(pem_text);
  size_t certificate_count = 0;
  while (auto serial_number = read_next_serial_number(input.get())) {
    serial_numbers->insert(std::move(*serial_number));
    ++certificate_count;
  }
  // OpenSSL skips a certificate whose first line is damaged. Two lines with "-----" twice each
  // enclose one.
  if (certificate_count == 0 || count_occurrences(pem_text, "-----") != 4 * certificate_count) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("the PEM text is damaged; only {} of its certificates can be read",
                            certificate_count));
  }
  serial_numbers_ = std::move(serial_numbers);
}

struct RevocationList::FollowedFile {
  std::string path;
  std::shared_ptr<const SerialNumbers> serial_numbers;
  std::array<int64_t, 4> version{};  // The inode, size and change time of the last reading.
  std::mutex mutex;
};

void RevocationList::follow_file(std::string path) {
  file_ = std::make_shared<FollowedFile>();
  file_->path = std::move(path);
  file_->serial_numbers = serial_numbers_;
}

std::shared_ptr<const RevocationList::SerialNumbers> RevocationList::get_serial_numbers() const {
  if (!file_) return serial_numbers_;
  const std::lock_guard lock(file_->mutex);
  struct stat status {};
  if (stat(file_->path.c_str(), &status) != 0) return file_->serial_numbers;
  const std::array<int64_t, 4> version{static_cast<int64_t>(status.st_ino), status.st_size,
                                       status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  if (std::exchange(file_->version, version) == version) return file_->serial_numbers;
  try {
    auto merged =
        std::make_shared<SerialNumbers>(*RevocationList(read_file(file_->path)).serial_numbers_);
    merged->insert(file_->serial_numbers->begin(), file_->serial_numbers->end());
    file_->serial_numbers = std::move(merged);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) file_->version = {};  // Such as EMFILE.
    log_error("cannot reload the revoked certificates",
              {{"path", file_->path}, {"cause", error.what()}});
  }
  return file_->serial_numbers;
}

bool RevocationList::is_revoked(std::string_view pem_certificate) const {
  const auto serial_numbers = get_serial_numbers();
  if (serial_numbers->empty()) return false;
  if (pem_certificate.empty()) return true;
  const auto serial_number = read_next_serial_number(open_pem_text(pem_certificate).get());
  return !serial_number || serial_numbers->contains(*serial_number);
}

bool RevocationList::is_revoked(const X509* certificate) const {
  const auto serial_numbers = get_serial_numbers();
  if (serial_numbers->empty()) return false;
  unsigned char* data = nullptr;
  const int size = certificate != nullptr ? i2d_X509(certificate, &data) : 0;
  const auto serial_number = size > 0 ? decode_serial_number(data, size) : std::nullopt;
  OPENSSL_free(data);
  return !serial_number || serial_numbers->contains(*serial_number);
}

}  // namespace heddle
