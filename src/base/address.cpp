#include "base/address.h"

#include <algorithm>
#include <charconv>

namespace heddle {

bool is_host_name(std::string_view text) {
  if (text.starts_with('[')) {
    return text.ends_with(']') &&
           text.find_first_not_of("0123456789abcdefABCDEF:.", 1) == text.size() - 1;
  }
  return !text.empty() && text[0] != '.' && text[0] != '-' &&
         std::ranges::all_of(text, [](unsigned char character) {
           return std::isalnum(character) || character == '.' || character == '-' ||
                  character == '_';
         });
}

std::optional<NetworkAddress> parse_network_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  NetworkAddress address{std::string(text.substr(0, colon))};
  const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), address.port);
  if (error != std::errc() || end != text.end() || !is_host_name(address.host)) return std::nullopt;
  return address;
}

}  // namespace heddle
