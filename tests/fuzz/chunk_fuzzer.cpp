// The input is a stored chunk. It is decoded as it is, then with a corrected checksum.
#include <xxhash.h>

#include <cstring>

#include "fuzz/chunk_properties.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  constexpr size_t kChecksumOffset = 5;
  constexpr size_t kBodyOffset = kChecksumOffset + sizeof(uint64_t);
  heddle::check_chunk_properties({data, size});
  if (size < kBodyOffset) return 0;
  std::vector<char> bytes(data, data + size);
  const uint64_t checksum = XXH3_64bits(data + kBodyOffset, size - kBodyOffset);
  std::memcpy(&bytes[kChecksumOffset], &checksum, sizeof checksum);
  heddle::check_chunk_properties({bytes.data(), size});
  return 0;
}
