// The CPU count, memory size, user, resource limits and random bytes, which are the same on every
// machine.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace heddle::runtime {

struct SystemCall;

inline constexpr uint32_t kVirtualUserId = 1000;  // Also the group ID.
inline constexpr int kMaxDescriptorCount = 16384;

uint64_t get_descriptor_limit();

// Returns nothing unless `call` asks for a property of the machine or the process.
std::optional<int64_t> emulate_machine_query(const SystemCall& call);

// Each thread has its own fixed sequence.
void fill_random_bytes(uint8_t* destination, size_t size);

// Returns cpu_count, and notes for the report that the program depends on it.
int read_cpu_count();

}  // namespace heddle::runtime
