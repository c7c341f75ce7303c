#include "runtime/host/support/hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "runtime/host/support/content_hash.h"

namespace heddle::runtime {

uint64_t hash_bytes(const void* data, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

ContentHash hash_content(const void* data, size_t size) {
  const XXH128_hash_t hash = XXH3_128bits(data, size);
  return {hash.low64, hash.high64};
}

}  // namespace heddle::runtime
