// The values of the atomics and locks of a schedule, kept apart from guest memory so that the
// scheduler can run without it. A byte is known from the first arrival at an operation on it until
// the guest's own code writes it.
#pragma once

#include <tsl/robin_map.h>

#include <deque>
#include <span>
#include <vector>

#include "runtime/detect/page_bitmap.h"
#include "runtime/support/hash.h"
#include "runtime/support/undo_log.h"

namespace heddle::runtime {

class WordModel {
 public:
  // Some bytes of the aligned Word at `address`.
  struct Bytes {
    uint64_t address;
    uint64_t mask;

    bool operator==(const Bytes&) const = default;
  };

  explicit WordModel(UndoLog& undo_log) : undo_log_(undo_log) {}

  // The other functions require this.
  static bool is_within_word(uint64_t address, uint32_t size) {
    return kGuestMemory.contains(address) && address % sizeof(Word) + size <= sizeof(Word);
  }

  // Returns false unless all the bytes are known.
  bool read_value(uint64_t address, uint32_t size, Word& value);
  void write_value(uint64_t address, uint32_t size, Word value);
  // Sets only the bytes that are not known. Returns the values that all had when they became known.
  Word initialize_value(uint64_t address, uint32_t size, Word value);

  // Appends the known bytes that `write` covers.
  void list_overwritten_bytes(const PageAccess& write, std::vector<Bytes>& overwritten) const;
  void forget_bytes(const Bytes& bytes);

 private:
  struct Cell {
    Word value;
    Word initial_value;
    uint64_t known_mask;
    uint64_t address;
  };

  Cell& get_cell(uint64_t address);
  void set_bytes(Cell& cell, uint64_t mask, Word value);

  UndoLog& undo_log_;
  std::deque<Cell> cells_;
  tsl::robin_map<uint64_t, Cell*, AddressHash> cells_by_address_;
  tsl::robin_map<uint64_t, std::vector<const Cell*>, AddressHash> cells_by_page_;
  PageBitmap pages_;
};

}  // namespace heddle::runtime
