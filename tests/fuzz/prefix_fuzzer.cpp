// The input is decoded as the text of a prefix and as a binary key. What is accepted must survive a
// round trip.
#include <cstdlib>

#include "base/error.h"
#include "search/schedule/key_range.h"

namespace heddle {
namespace {

void check_round_trip(std::string_view input, auto decode, auto encode) {
  Prefix prefix;
  try {
    prefix = decode(input);
  } catch (const Error&) {
    return;
  }
  if (decode(encode(prefix)) != prefix) std::abort();
}

}  // namespace
}  // namespace heddle

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  heddle::check_round_trip({data, size}, heddle::parse_prefix, heddle::format_prefix);
  heddle::check_round_trip({data, size}, heddle::decode_key, heddle::encode_key);
  return 0;
}
