#include "runtime/host/machine/prediction/tracked_words.h"

namespace heddle::runtime {

TrackedWord& TrackedWords::track_word(uint64_t address) {
  if (TrackedWord* word = find_word(address)) return *word;
  TrackedWord& word = arena_.store_object(TrackedWord{address - address % kWordSize});
  words_[word.address] = sorted_words_[word.address] = &word;
  words_by_age_.push_back(&word);
  lines_by_page_[address / kPageSize] |= uint64_t{1} << address / kLineSize % kLinesPerPage;
  return word;
}

inline void TrackedWords::overwrite_bits(TrackedWord& word, uint64_t bit_mask, uint64_t value) {
  TrackedWord::Overlay& overlay = undo_log_.modify(word.overlay);
  overlay.bit_mask |= bit_mask;
  overlay.value ^= (overlay.value ^ value) & bit_mask;
}

std::optional<uint64_t> TrackedWords::predict_value(TrackedWord& word, uint64_t bit_mask) {
  const TrackedWord::Readability readability = word.overlay.readability;
  if (readability == TrackedWord::kUnreadable) return std::nullopt;
  if ((bit_mask & ~word.overlay.bit_mask) != 0 || readability == TrackedWord::kAsInRealMemory) {
    Word real_value = 0;
    if (!real_machine_.read_word(word.address, kWordSize, real_value)) return std::nullopt;
    overwrite_bits(word, ~word.overlay.bit_mask, real_value);
    word.overlay.readability = TrackedWord::kReadable;
  }
  return word.overlay.value & bit_mask;
}

void TrackedWords::apply_host_write(const WordWrite& write) {
  for (uint64_t offset = 0; offset < write.size;) {
    const uint64_t first_byte = (write.address + offset) % kWordSize;
    const uint64_t size = std::min(write.size - offset, kWordSize - first_byte);
    if (TrackedWord* word = find_word(write.address + offset)) {
      overwrite_bits(*word, kAllBits >> (64 - 8 * size) << 8 * first_byte,
                     static_cast<uint64_t>(write.value >> 8 * offset) << 8 * first_byte);
    }
    offset += size;
  }
}

void TrackedWords::apply_segment_writes(const TrackedWrite* writes, uint64_t call_key) {
  for (const TrackedWrite* write = writes; write != nullptr; write = write->next) {
    overwrite_bits(*write->word, write->bit_mask, write->value);
    TrackedWord::Overlay& overlay = write->word->overlay;
    if (write->bit_mask == 0) overlay.readability = TrackedWord::Readability{write->value};
    overlay.write_hash_sum += write->hash_in_call(call_key);
  }
}

void TrackedWords::for_each_word(AddressRange range, auto visit) const {
  for (auto entry = sorted_words_.lower_bound(range.begin);
       entry != sorted_words_.end() && entry->first < range.end; ++entry) {
    visit(entry->second);
  }
}

// The protection changes after the segment's writes, so it follows them in the list.
const TrackedWrite* TrackedWords::list_writes(const MemoryImage& outputs,
                                              const ProtectionChange& change,
                                              const TrackedWrite* writes,
                                              uint32_t listed_word_count) {
  // With more new words, it is faster to search the tracked words for each written line.
  constexpr size_t kMaxSearchedWordCount = 4;
  const auto add_readability = [&](TrackedWord* word) {
    const bool is_readable = permits_access(change.protection, false);
    writes = store_write(
        {word, 0, is_readable ? TrackedWord::kReadable : TrackedWord::kUnreadable, 0, writes});
  };
  const auto add_write = [&](TrackedWord* word) {
    const WordSelector selector{word->address, kAllBits};
    const uint64_t value = outputs.overwrite_word(selector, 0);
    if (const uint64_t bit_mask = ~(value ^ outputs.overwrite_word(selector, kAllBits))) {
      writes = store_write({word, bit_mask, value, 0, writes});
    }
  };
  const AddressRange protected_range{change.pages.begin * kPageSize, change.pages.end * kPageSize};
  if (const auto new_words = std::span(words_by_age_).subspan(listed_word_count);
      new_words.size() <= kMaxSearchedWordCount) {
    for (TrackedWord* word : new_words) {
      if (protected_range.contains(word->address)) add_readability(word);
      add_write(word);
    }
    return writes;
  }
  writes = nullptr;
  if (protected_range.size() != 0) for_each_word(protected_range, add_readability);
  outputs.for_each_page([&](uint64_t page, uint64_t lines) {
    const auto entry = lines_by_page_.find(page);
    for_each_bit(entry != lines_by_page_.end() ? entry->second & lines : 0, [&](uint64_t line) {
      const uint64_t address = page * kPageSize + line * kLineSize;
      for_each_word({address, address + kLineSize}, add_write);
    });
  });
  return writes;
}

// Each new word makes the segments list their writes again, so equal lists are shared.
const TrackedWrite* TrackedWords::store_write(TrackedWrite write) {
  const std::array members{write.word->address, write.bit_mask, write.value};
  write.hash = hash_bytes(members.data(), sizeof members);
  const TrackedWrite*& stored = writes_[combine_hashes(write.hash, to_address(write.next))];
  if (stored == nullptr || stored->hash != write.hash || stored->next != write.next) {
    stored = &arena_.store_object(write);
  }
  return stored;
}

void TrackedWords::clear() {
  words_.clear();
  words_by_age_.clear();
  sorted_words_.clear();
  lines_by_page_.clear();
  writes_ = decltype(writes_)();
  last_word_ = nullptr;
}

}  // namespace heddle::runtime
