#include "runtime/host/machine/merge/word_model.h"

#include "runtime/host/support/line.h"

namespace heddle::runtime {
namespace {

uint64_t get_word_mask(uint64_t address, uint32_t size) {
  return ~(kAllBits << size) << (address % sizeof(Word));
}

uint64_t get_bit_offset(uint64_t address) { return address % sizeof(Word) * 8; }

Word expand_word_mask(uint64_t mask) {
  return Word{expand_byte_mask(mask >> 8)} << 64 | expand_byte_mask(mask);
}

}  // namespace

bool WordModel::read_value(uint64_t address, uint32_t size, Word& value) {
  const Cell& cell = get_cell(address);
  const uint64_t mask = get_word_mask(address, size);
  value = (cell.value & expand_word_mask(mask)) >> get_bit_offset(address);
  return (mask & ~cell.known_mask) == 0;
}

void WordModel::write_value(uint64_t address, uint32_t size, Word value) {
  Cell& cell = get_cell(address);
  const uint64_t mask = get_word_mask(address, size);
  set_bytes(cell, mask, value << get_bit_offset(address));
  cell.written_mask |= mask;
}

Word WordModel::initialize_value(uint64_t address, uint32_t size, Word value) {
  Cell& cell = get_cell(address);
  const uint64_t mask = get_word_mask(address, size);
  if (const uint64_t unknown = mask & ~cell.known_mask) {
    set_bytes(cell, unknown, value << get_bit_offset(address));
    cell.initial_value ^= (cell.initial_value ^ cell.value) & expand_word_mask(unknown);
  }
  return (cell.initial_value & expand_word_mask(mask)) >> get_bit_offset(address);
}

void WordModel::for_each_cell(const PageAccess& access, auto visit) const {
  pages_.for_each_member(access.get_pages(), [&](uint64_t page) {
    for (const Cell* cell : cells_by_page_.at(page)) {
      const uint64_t line = cell->address % kPageSize / kLineSize;
      if ((access.bytes.lines >> line & 1) == 0) continue;
      visit(*cell, (access.bytes.get_mask(line) >> (cell->address % kLineSize)) & cell->known_mask);
    }
  });
}

void WordModel::list_overwritten_bytes(const PageAccess& write,
                                       std::vector<Bytes>& overwritten) const {
  for_each_cell(write, [&](const Cell& cell, uint64_t mask) {
    if (mask != 0) overwritten.push_back({cell.address, mask});
  });
}

void WordModel::forget_bytes(const Bytes& bytes) {
  Cell& cell = undo_log_.modify(get_cell(bytes.address));
  cell.known_mask &= ~bytes.mask;
  cell.written_mask &= ~bytes.mask;
}

void WordModel::list_observed_bytes(const PageAccess& read,
                                    std::vector<ObservedBytes>& observed) const {
  for_each_cell(read, [&](const Cell& cell, uint64_t mask) {
    mask &= cell.written_mask;
    if (mask != 0) observed.push_back({{cell.address, mask}, cell.value & expand_word_mask(mask)});
  });
}

bool WordModel::has_written_bytes(const PageAccess& access) const {
  uint64_t written_mask = 0;
  for_each_cell(access,
                [&](const Cell& cell, uint64_t mask) { written_mask |= mask & cell.written_mask; });
  return written_mask != 0;
}

bool WordModel::matches_bytes(const ObservedBytes& observed) {
  const Cell& cell = get_cell(observed.bytes.address);
  return (observed.bytes.mask & ~cell.known_mask) == 0 &&
         (cell.value & expand_word_mask(observed.bytes.mask)) == observed.value;
}

WordModel::Cell& WordModel::get_cell(uint64_t address) {
  address -= address % sizeof(Word);
  Cell*& cell = cells_by_address_[address];
  if (cell == nullptr) {
    cell = &cells_.emplace_back(Cell{.address = address});
    cells_by_page_[address / kPageSize].push_back(cell);
    pages_.insert(address / kPageSize);
  }
  return *cell;
}

void WordModel::set_bytes(Cell& cell, uint64_t mask, Word value) {
  const Word bits = expand_word_mask(mask);
  undo_log_.modify(cell).value = (cell.value & ~bits) | (value & bits);
  cell.known_mask |= mask;
}

}  // namespace heddle::runtime
