#include "search/schedule/signature.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace heddle {
namespace {

// An encoded signature has the members of BugSignature in order. `is_exact` is one of the first two
// marks, and the other marks start the optional members.
constexpr char kExactMark = '=';
constexpr char kInexactMark = '~';
constexpr char kAliasMark = '@';
constexpr char kVariableMark = '#';
constexpr char kThrowSiteMark = '!';
constexpr char kSeparator = ' ';

std::vector<std::string_view> split_signatures(std::string_view encoded) {
  std::vector<std::string_view> parts;
  for (size_t offset = 0; offset <= encoded.size(); offset += parts.back().size() + 1) {
    parts.push_back(encoded.substr(offset, encoded.find(kSeparator, offset) - offset));
  }
  return parts;
}

BugSignature decode_signature(std::string_view rest) {
  const auto take_text = [&](size_t size) {
    const std::string text(rest.substr(0, size));
    rest.remove_prefix(text.size());
    return text;
  };
  const auto take_mark = [&](char mark) { return rest.starts_with(mark) && !take_text(1).empty(); };
  BugSignature signature{.hash = take_text(BugSignature::kHashLength)};
  signature.version = take_text(1)[0];
  signature.is_exact = take_text(1)[0] == kExactMark;
  while (!rest.empty() && rest[0] != kAliasMark && rest[0] != kVariableMark &&
         rest[0] != kThrowSiteMark) {
    signature.property_hashes.push_back(take_text(BugSignature::kPropertyHashLength));
  }
  if (take_mark(kAliasMark)) signature.alias_hash = take_text(BugSignature::kHashLength);
  if (take_mark(kVariableMark))
    signature.variable_hash = take_text(BugSignature::kPropertyHashLength);
  signature.is_throw_site = take_mark(kThrowSiteMark);
  return signature;
}

}  // namespace

std::string encode_signature(const BugSignature& signature) {
  std::string encoded = fmt::format("{}{}{}{}", signature.hash, signature.version,
                                    signature.is_exact ? kExactMark : kInexactMark,
                                    fmt::join(signature.property_hashes, ""));
  if (signature.alias_hash) encoded += kAliasMark + *signature.alias_hash;
  if (signature.variable_hash) encoded += kVariableMark + *signature.variable_hash;
  if (signature.is_throw_site) encoded += kThrowSiteMark;
  return encoded;
}

std::vector<BugSignature> decode_signatures(std::string_view encoded) {
  std::vector<BugSignature> signatures;
  for (const std::string_view part : split_signatures(encoded))
    signatures.push_back(decode_signature(part));
  return signatures;
}

void merge_race_signatures(std::string& encoded, const std::string& other) {
  if (encoded.find(other) != std::string::npos ||
      decode_signature(encoded).version != BugSignature::kCurrentVersion) {
    return;
  }
  append_signatures(encoded, other);
  const std::vector<std::string_view> parts = split_signatures(encoded);
  encoded = fmt::format(
      "{}", fmt::join(std::set(parts.begin(), parts.end()), std::string_view(&kSeparator, 1)));
}

void append_signatures(std::string& encoded, const std::string& other) {
  encoded += kSeparator + other;
}

std::string remove_line_numbers(std::string location) {
  for (size_t colon = location.find(':'); colon != std::string::npos;
       colon = location.find(':', colon + 1)) {
    const size_t end =
        std::min(location.find_first_not_of("0123456789", colon + 1), location.size());
    location.erase(colon + 1, end - colon - 1);
  }
  return location;
}

}  // namespace heddle
