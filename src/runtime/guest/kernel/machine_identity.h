// The CPU count and the random bytes, which are the same on every machine.
#pragma once

#include <cstddef>
#include <cstdint>

namespace heddle::runtime {

// Each thread has its own fixed sequence.
void fill_random_bytes(uint8_t* destination, size_t size);

}  // namespace heddle::runtime
