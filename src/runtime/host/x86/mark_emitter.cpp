#include "runtime/host/x86/mark_emitter.h"

#include <algorithm>
#include <bit>

#include "runtime/host/machine/native/shadow_faults.h"
#include "runtime/host/shadow/byte_marks.h"
#include "runtime/host/support/line.h"

namespace heddle::runtime {
namespace {

static_assert(kInput == kTouched << 1, "a read derives kInput by doubling a missing kTouched");

// Returns the accesses in pieces of 1, 2, 4 or 8 bytes.
std::vector<MarkedAccess> split_into_words(std::span<const MarkedAccess> accesses) {
  std::vector<MarkedAccess> words;
  for (const MarkedAccess& access : accesses) {
    for (uint32_t offset = 0; offset < access.size; offset += words.back().size) {
      const uint8_t size = std::min(std::bit_floor(access.size - offset), 8U);
      words.push_back({access.offset + static_cast<int32_t>(offset), size, access.marks});
    }
  }
  return words;
}

// The main path only tests whether the bytes have their marks already.
class GroupEmitter {
 public:
  GroupEmitter(CodeCache& cache, CodeArea& area, const MarkGroup& group, StateSet free_state)
      : cache_(cache),
        main_(area.main),
        side_(area.side),
        group_(group),
        words_(split_into_words(group.accesses)),
        free_state_(free_state) {
    for (MarkedAccess& word : words_)
      word.marks &= group.always_checks_frames ? ~kOutsideStacks : UINT8_MAX;
  }

  void emit_group() {
    const MemoryOperand& base = group_.base;
    temporary_ = allocate_register(main_);
    const bool needs_address_register = base.absolute_address != 0 || base.is_thread_local ||
                                        std::abs(int64_t{base.memory.displacement}) > INT32_MAX / 2;
    if (needs_address_register) load_base_address();
    if (group_.always_checks_frames) emit_combined_frame_check();
    if (!words_.empty()) {
      const uint64_t test_begin = main_.get_address();
      emit_tests(main_, words_, side_.get_address());
      add_shadow_test({test_begin, main_.get_address()}, main_.get_address());
      if (group_.always_checks_frames && &main_ == &cache_.optimized.main) emit_repeated_updates();
      emit_updates();
      side_.emit_jump(main_.get_address());
    }
    if (needs_address_register) release_register(main_, base_register_);
    release_register(main_, temporary_);
  }

 private:
  // Takes no register of the base, so its address stays available.
  Register allocate_register(Assembler& assembler) const {
    const Memory& base = group_.base.memory;
    const StateSet available =
        0xffff & ~(to_state(kRsp) | to_state(base_register_) | to_state(temporary_) |
                   to_state(base.base) | to_state(base.index));
    const StateSet dead = available & free_state_;
    const auto reg =
        static_cast<Register>(std::bit_width(dead != 0 ? dead : available & 0xfff) - 1);
    if (dead == 0) assembler.emit_store(get_save_slot(reg), reg);
    return reg;
  }

  void release_register(Assembler& assembler, Register reg) const {
    if ((free_state_ & to_state(reg)) == 0) assembler.emit_load(reg, get_save_slot(reg));
  }

  void load_base_address() {
    const MemoryOperand& base = group_.base;
    base_register_ = allocate_register(main_);
    if (base.absolute_address != 0) {
      main_.emit_move_immediate(base_register_, base.absolute_address);
    } else {
      main_.emit_load_address(base_register_, base.memory);
    }
    if (base.is_thread_local) {
      main_.emit_add(base_register_, to_memory(get_control_block().thread_pointer));
    }
  }

  Memory get_address(int32_t offset) const {
    Memory memory = base_register_ != kNoRegister ? Memory{base_register_} : group_.base.memory;
    memory.displacement += offset;
    return memory;
  }

  Memory get_shadow_operand(const MarkedAccess& word) const {
    Memory shadow = get_address(word.offset);
    shadow.is_shadow = true;
    return shadow;
  }

  static uint64_t repeat_marks(uint8_t marks, uint32_t size) {
    return marks * (kLowBitOfEachByte >> (64 - 8 * size));
  }

  // Clears the carry flag if `distance` + the base is at most `window` bytes below rsp.
  void emit_stack_comparison(Assembler& assembler, int32_t distance, int32_t window) const {
    assembler.emit_load_address(temporary_, get_address(distance));
    assembler.emit_subtract(temporary_, kRsp);
    assembler.emit_operation(kCompare, temporary_, -window);
  }

  static int32_t get_distance(const FrameCheck& check) { return check.offset - check.stack_offset; }

  // One comparison covers all checks.
  void emit_combined_frame_check() {
    const auto [lowest, highest] = std::ranges::minmax(group_.frame_checks, {}, get_distance);
    emit_stack_comparison(
        main_, get_distance(lowest),
        HEDDLE_RETURNED_FRAMES_SIZE + get_distance(highest) - get_distance(lowest));
    const uint64_t next_code = main_.emit_branch(kNotBelow, cache_.cold.get_address());
    emit_frame_checks();
    cache_.cold.emit_jump(next_code);
  }

  // The checks for which is_below_stack_pointer holds suspect a page.
  void emit_frame_checks() {
    using PageStatus = PageTracker::PageStatus;
    static_assert(sizeof(PageStatus) == 8, "the size must be a scale of an index register");
    Assembler& cold = cache_.cold;
    emit_thread_area_test(cold, temporary_, {kRsp});
    const uint64_t other_stack = cold.emit_branch(kNotZero, 0);
    const uint64_t first_flag =
        to_address(&page_tracker->statuses[kPageFlags.begin].has_use_after_free);
    for (const FrameCheck& check : group_.frame_checks) {
      emit_stack_comparison(cold, get_distance(check), HEDDLE_RETURNED_FRAMES_SIZE);
      const uint64_t skip = cold.emit_branch(kBelow, 0);
      cold.emit_load_address(temporary_, get_address(check.offset));
      cold.emit_shift_right(temporary_, std::countr_zero(kPageSize));
      cold.emit_load_address(temporary_, {kNoRegister, 0, temporary_, sizeof(PageStatus)});
      cold.emit_add(temporary_,
                    cache_.add_constant(first_flag - kPageFlags.begin * sizeof(PageStatus)));
      cold.emit_store_immediate({temporary_}, 1, 1);
      Assembler::patch_jump(skip, cold.get_address());
    }
    Assembler::patch_jump(other_stack, cold.get_address());
  }

  // Jumps to `target` unless `words` have their marks. Returns the ends of those jumps. The words
  // with the same size and marks share one.
  std::vector<uint64_t> emit_tests(Assembler& assembler, std::vector<MarkedAccess> words,
                                   uint64_t target) {
    const auto get_pattern = [](const MarkedAccess& word) {
      return repeat_marks(word.marks & ~kInput, word.size);
    };
    std::ranges::stable_sort(words, {}, get_pattern);
    std::vector<uint64_t> jumps;
    for (auto word = words.begin(); word != words.end();) {
      const uint64_t pattern = get_pattern(*word);
      assembler.emit_load(temporary_, get_shadow_operand(*word), word->size);
      while (++word != words.end() && get_pattern(*word) == pattern) {
        assembler.emit_and(temporary_, get_shadow_operand(*word), word->size);
      }
      assembler.emit_and_not(temporary_, cache_.add_constant(pattern));
      jumps.push_back(assembler.emit_branch(kNotZero, target));
    }
    return jumps;
  }

  // The end of a scope removes only checked marks. So a variable in a loop has the others, and with
  // them its flags.
  void emit_repeated_updates() {
    std::vector<MarkedAccess> words = words_;
    for (MarkedAccess& word : words) word.marks = (word.marks & kWritten) | kTouched;
    const std::vector<uint64_t> jumps = emit_tests(side_, words, 0);
    for (const MarkedAccess& word : words_) {
      if ((word.marks & kCheckedAccess) == 0) continue;
      side_.emit_load(temporary_,
                      cache_.add_constant(repeat_marks(word.marks & kCheckedAccess, word.size)));
      side_.emit_or(get_shadow_operand(word), temporary_, word.size);
    }
    side_.emit_jump(main_.get_address());
    for (const uint64_t jump : jumps) Assembler::patch_jump(jump, side_.get_address());
  }

  void emit_word_updates(Assembler& assembler, uint8_t omitted_marks) const {
    for (const MarkedAccess& word : words_) {
      const Memory shadow = get_shadow_operand(word);
      const Memory added =
          cache_.add_constant(repeat_marks(word.marks & ~(kInput | omitted_marks), word.size));
      if ((word.marks & kInput) != 0) {
        assembler.emit_load(temporary_, shadow, word.size);
        assembler.emit_and_not(temporary_, cache_.add_constant(repeat_marks(kTouched, word.size)));
        assembler.emit_load_address(temporary_, {temporary_, 0, temporary_});
        assembler.emit_add(temporary_, added);
      } else {
        assembler.emit_load(temporary_, added);
      }
      assembler.emit_or(shadow, temporary_, word.size);
    }
  }

  // A stored search may have read a byte that is touched but not written.
  void emit_search_invalidation() {
    constexpr int kDistance = std::countr_zero(uint8_t{kWritten});
    static_assert(kWritten == kTouched << kDistance);
    for (const MarkedAccess& word : words_) {
      if ((word.marks & kWritten) == 0) continue;
      side_.emit_load(temporary_, get_shadow_operand(word), word.size);
      side_.emit_shift_right(temporary_, kDistance);
      side_.emit_and_not(temporary_, cache_.add_constant(repeat_marks(kTouched, word.size)));
      side_.emit_and(temporary_, get_shadow_operand(word), word.size);
      side_.emit_negate(temporary_);
      side_.emit_operation(kAddWithCarry, to_memory(get_control_block().search_epoch), 0, 8);
    }
  }

  void emit_updates() {
    emit_search_invalidation();
    const bool expects_no_stack = !group_.frame_checks.empty() && !group_.always_checks_frames;
    if (expects_no_stack) {
      emit_thread_area_test(side_, temporary_, get_address(0));
      side_.emit_branch(kZero, cache_.cold.get_address());
    }
    emit_word_updates(side_, 0);
    if (expects_no_stack) {
      emit_frame_checks();
      emit_word_updates(cache_.cold, kOutsideStacks);
      cache_.cold.emit_jump(side_.get_address());
    }

    std::ranges::sort(words_, {}, &MarkedAccess::offset);
    for (auto first = words_.begin(); first != words_.end();) {
      const auto end = std::find_if(first, words_.end(), [&](const MarkedAccess& word) {
        return word.offset + word.size - first->offset > static_cast<int32_t>(kLineSize);
      });
      emit_flags({first, end});
      first = end;
    }
  }

  // `words` span at most kLineSize bytes in ascending order, so at most two lines.
  void emit_flags(std::span<const MarkedAccess> words) {
    bool is_write = false;
    int32_t last_offset = words.front().offset;
    for (const MarkedAccess& word : words) {
      is_write |= (word.marks & kWritten) != 0;
      last_offset = std::max(last_offset, word.offset + word.size - 1);
    }
    emit_byte_flags(words.front().offset, is_write);
    if (last_offset != words.front().offset) emit_byte_flags(last_offset, is_write);
  }

  // Flags the line of the byte at `offset`, and touches its page unless that has its flag.
  void emit_byte_flags(int32_t offset, bool is_write) {
    side_.emit_load_address(temporary_, get_address(offset));
    side_.emit_shift_right(temporary_, 6);
    side_.emit_store_immediate({temporary_}, kHasShadowMarks, 1);
    side_.emit_shift_right(temporary_, 6);
    side_.emit_operation(kCompare, Memory{temporary_}, is_write ? kWritablePage : kReadablePage, 1);

    Assembler& cold = cache_.cold;
    const uint64_t next_code = side_.emit_branch(kBelow, cold.get_address());
    const uint64_t argument = to_address(&get_control_block().helper_argument);
    cold.emit_store(Memory::at(argument), temporary_);
    if (is_write) cold.emit_store_immediate(Memory::at(argument + 7), kPageWriteFlag >> 56, 1);
    CodeCache::emit_helper_call(cold, cache_.add_constant(to_address(heddle_run_touch_page)));
    cold.emit_jump(next_code);
  }

  CodeCache& cache_;
  Assembler& main_;
  Assembler& side_;
  const MarkGroup& group_;
  std::vector<MarkedAccess> words_;
  const StateSet free_state_;
  Register base_register_ = kNoRegister;
  Register temporary_ = kNoRegister;
};

}  // namespace

void emit_thread_area_test(Assembler& assembler, Register temporary, const Memory& address) {
  assembler.emit_load_address(temporary, address);
  assembler.emit_shift_right(temporary, HEDDLE_THREAD_AREAS_SHIFT);
  assembler.emit_operation(kCompare, temporary, HEDDLE_THREAD_AREAS_PREFIX);
}

void emit_mark_groups(CodeCache& cache, CodeArea& area, std::span<const MarkGroup> groups,
                      StateSet free_state) {
  if (groups.empty()) return;
  emit_preserving_flags(area.main, free_state, [&] {
    for (const MarkGroup& group : groups) GroupEmitter(cache, area, group, free_state).emit_group();
  });
}

}  // namespace heddle::runtime
