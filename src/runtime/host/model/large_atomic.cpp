// Atomic objects that are no word. The step's object is their first byte, and the memory model
// compares their values by hash.

#include <cstring>

#include "runtime/abi/large_atomic.h"
#include "runtime/host/model/atomic.h"

namespace heddle::runtime {
namespace {

// Calls transfer(offset, size) for the aligned words of `range` while it returns true.
bool for_each_word(AddressRange range, auto transfer) {
  for (uint64_t begin = range.begin, end = 0; begin < range.end; begin = end) {
    end = std::min(range.end, align_up(begin + 1, sizeof(Word)));
    end = begin + std::bit_floor(end - begin);
    if (!transfer(begin - range.begin, static_cast<uint32_t>(end - begin))) return false;
  }
  return true;
}

void read_bytes(Operation& operation, uint64_t address, uint64_t size, void* bytes) {
  const bool is_valid =
      for_each_word({address, address + size}, [&](uint64_t offset, uint32_t word_size) {
        Word word = 0;
        const bool is_read = operation.sync.machine.read_word(address + offset, word_size, word);
        std::memcpy(static_cast<uint8_t*>(bytes) + offset, &word, word_size);
        return is_read;
      });
  if (!is_valid) operation.usage_error = "atomic operation on an invalid address";
}

void write_bytes(Machine& machine, uint64_t address, uint64_t size, const uint8_t* bytes) {
  for_each_word({address, address + size}, [&](uint64_t offset, uint32_t word_size) {
    WordWrite write{.address = address + offset, .size = word_size};
    std::memcpy(&write.value, bytes + offset, word_size);
    return machine.write_word(write);
  });
}

// `address` is 0 for an operand that the operation does not have.
AtomicValue read_value(Operation& operation, uint64_t address, uint64_t size) {
  if (address == 0) return {};
  auto* bytes =
      reinterpret_cast<uint8_t*>(operation.sync.undo_log.allocate<uint64_t>((size + 7) / 8));
  read_bytes(operation, address, size, bytes);
  return AtomicValue(Word{hash_bytes(bytes, size, 1)} << 64 | hash_bytes(bytes, size, 2), bytes);
}

}  // namespace

Word execute_large_atomic(Operation& operation) {
  LargeAtomicOperands request{};
  read_bytes(operation, operation.request.value, sizeof request, &request);
  const AtomicOperands operands{
      read_value(operation, operation.request.object, request.size),
      read_value(operation, request.value_address, request.size),
      read_value(operation, request.expected_address, request.size).get_word(), request.size};
  if (operation.usage_error != nullptr) return 0;

  const AtomicResult result = execute_atomic_access(operation, operands);
  operation.access_size = request.size;
  if (request.result_address != 0) {
    write_bytes(operation.sync.machine, request.result_address, request.size,
                result.read_value.large_bytes);
  }
  Word reply = result.read_value.large_bytes[0];
  if (result.has_failed_spuriously) reply |= kSpuriousFailureBit;
  if (result.newest_value && *result.newest_value != operands.current.get_word()) {
    operation.state = operands.value.large_bytes[0];
    reply |= kLargeChangeBit;
  }
  return reply;
}

}  // namespace heddle::runtime
