// The values of the atomics and locks of a schedule, kept apart from guest memory so that the
// scheduler can run without it. A byte is known from the first arrival at an operation on it until
// the guest's own code writes it.
#pragma once

#include <tsl/robin_map.h>

#include <deque>
#include <span>
#include <vector>

#include "runtime/host/detect/page_bitmap.h"
#include "runtime/host/support/hash.h"
#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

class WordModel {
 public:
  // Some bytes of the aligned Word at `address`.
  struct Bytes {
    uint64_t address;
    uint64_t mask;

    bool operator==(const Bytes&) const = default;
  };

  // Bytes that an operation wrote last, as the guest's own code reads them. Happens-before need not
  // order two atomic writes, so the value depends on the schedule.
  struct ObservedBytes {
    Bytes bytes;
    Word value;

    bool operator==(const ObservedBytes&) const = default;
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

  // Appends the bytes that `read` covers and that an operation wrote last.
  void list_observed_bytes(const PageAccess& read, std::vector<ObservedBytes>& observed) const;
  bool has_written_bytes(const PageAccess& access) const;
  bool matches_bytes(const ObservedBytes& observed);

 private:
  struct Cell {
    Word value;
    Word initial_value;
    uint32_t known_mask;
    uint32_t written_mask;  // The known bytes that an operation has written.
    uint64_t address;
  };

  // Calls visit(cell, mask of the cell's known bytes that `access` covers).
  void for_each_cell(const PageAccess& access, auto visit) const;
  Cell& get_cell(uint64_t address);
  void set_bytes(Cell& cell, uint64_t mask, Word value);

  UndoLog& undo_log_;
  std::deque<Cell> cells_;
  tsl::robin_map<uint64_t, Cell*, AddressHash> cells_by_address_;
  tsl::robin_map<uint64_t, std::vector<const Cell*>, AddressHash> cells_by_page_;
  PageBitmap pages_;
};

}  // namespace heddle::runtime
