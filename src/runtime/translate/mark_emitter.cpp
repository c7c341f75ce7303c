#include "runtime/translate/mark_emitter.h"

#include <algorithm>
#include <bit>

#include "runtime/access/marks.h"

namespace heddle::runtime {
namespace {

static_assert(kInput == kTouched << 1, "a read derives kInput by multiplying its new marks by 3");

class MarkEmitter {
 public:
  MarkEmitter(CodeCache& cache, const MemoryOperand& operand, StateSet dead_state)
      : cache_(cache), operand_(operand), dead_state_(dead_state) {}

  void emit_all(uint8_t marks) {
    const bool saves_flags = (dead_state_ & kAllFlags) != kAllFlags;
    if (saves_flags) emit_flag_save();
    address_ = allocate_register();
    temporary_ = allocate_register();
    emit_address();
    if (operand_.size <= 8 && std::has_single_bit(operand_.size)) {
      emit_checked_update(marks);
    } else {
      emit_unconditional_update(marks);
    }
    for (Register reg : {address_, temporary_}) {
      if ((dead_state_ & to_state(reg)) == 0) cache_.hot.emit_load(reg, get_save_slot(reg));
    }
    if (saves_flags) emit_flag_restore();
  }

 private:
  Register allocate_register() {
    const StateSet available = 0xffff & ~(to_state(kRsp) | to_state(address_));
    const StateSet dead = available & dead_state_;
    const auto reg =
        static_cast<Register>(std::bit_width(dead != 0 ? dead : available & 0xfff) - 1);
    if (dead == 0) cache_.hot.emit_store(get_save_slot(reg), reg);
    return reg;
  }

  void emit_flag_save() {
    Assembler& hot = cache_.hot;
    hot.emit_store(get_save_slot(kRax), kRax);
    hot.emit_bytes({0x9f, 0x0f, 0x90, 0xc0});  // lahf; seto al
    hot.emit_store(to_memory(get_translator_data().saved_flags), kRax);
    hot.emit_load(kRax, get_save_slot(kRax));
  }

  void emit_flag_restore() {
    Assembler& hot = cache_.hot;
    hot.emit_store(get_save_slot(kRax), kRax);
    hot.emit_load(kRax, to_memory(get_translator_data().saved_flags));
    hot.emit_bytes({0x04, 0x7f, 0x9e});  // add al, 0x7f; sahf
    hot.emit_load(kRax, get_save_slot(kRax));
  }

  void emit_address() {
    Assembler& hot = cache_.hot;
    if (operand_.absolute_address != 0) {
      hot.emit_move_immediate(address_, operand_.absolute_address);
    } else {
      hot.emit_load_address(address_, operand_.memory);
    }
    if (operand_.is_thread_local)
      hot.emit_add(address_, to_memory(get_control_block().thread_pointer));
  }

  // Skips the update if the bytes have the marks already. Stack slots and globals nearly always do,
  // so their update is out of line.
  void emit_checked_update(uint8_t marks) {
    Assembler& hot = cache_.hot;
    const bool is_repeated = operand_.absolute_address != 0 || operand_.is_thread_local ||
                             (operand_.memory.base == kRsp && operand_.memory.index == kNoRegister);
    emit_missing_marks(hot, 0, operand_.size, marks);
    if (is_repeated) {
      Assembler& cold = cache_.cold;
      hot.emit_branch(kNotZero, cold.get_address());
      emit_update(cold, 0, operand_.size, marks);
      emit_flags(cold);
      cold.emit_branch(kNotZero, hot.get_address());
    } else {
      const uint64_t skip = hot.emit_branch(kZero, 0);
      emit_update(hot, 0, operand_.size, marks);
      emit_flags(hot);
      Assembler::patch_jump(skip, hot.emit_branch(kZero, cache_.cold.get_address()));
    }
    emit_page_touch();
  }

  void emit_unconditional_update(uint8_t marks) {
    Assembler& hot = cache_.hot;
    for (int32_t offset = 0; offset < operand_.size;) {
      const uint32_t size = std::min(std::bit_floor<uint32_t>(operand_.size - offset), 8U);
      emit_missing_marks(hot, offset, size, marks);
      emit_update(hot, offset, size, marks);
      offset += static_cast<int32_t>(size);
    }
    emit_flags(hot);
    hot.emit_branch(kZero, cache_.cold.get_address());
    emit_page_touch();
  }

  Memory get_shadow_operand(int32_t offset) const {
    return {.base = address_, .displacement = offset, .is_shadow = true};
  }

  // Leaves the marks that the bytes lack in the temporary register, and sets the zero flag if none.
  void emit_missing_marks(Assembler& assembler, int32_t offset, uint32_t size,
                          uint8_t marks) const {
    const auto& patterns = get_translator_data().repeated_bytes[std::countr_zero(size)];
    assembler.emit_load(temporary_, get_shadow_operand(offset), size);
    assembler.emit_and_not(temporary_, to_memory(patterns[marks & ~kInput]));
  }

  void emit_update(Assembler& assembler, int32_t offset, uint32_t size, uint8_t marks) const {
    const uint8_t write_marks = marks & (kWritten | kCheckedWrite);
    if ((marks & kInput) != 0) {
      if (write_marks != 0) emit_missing_marks(assembler, offset, size, marks & ~write_marks);
      assembler.emit_load_address(temporary_, {temporary_, 0, temporary_, 2});
      assembler.emit_or(get_shadow_operand(offset), temporary_, size);
      if (write_marks == 0) return;
      emit_missing_marks(assembler, offset, size, write_marks);
    }
    assembler.emit_or(get_shadow_operand(offset), temporary_, size);
  }

  // Flags the line, leaves the page number in the address register, and tests the page's flag.
  void emit_flags(Assembler& assembler) const {
    assembler.emit_shift_right(address_, 6);
    assembler.emit_store_immediate({address_}, 1, 1);
    assembler.emit_shift_right(address_, 6);
    assembler.emit_operation(kCompare, {address_}, 0, 1);
  }

  void emit_page_touch() {
    Assembler& cold = cache_.cold;
    cold.emit_store(to_memory(get_control_block().helper_argument), address_);
    CodeCache::emit_helper_call(cold, cache_.touch_page_function);
    cold.emit_jump(cache_.hot.get_address());
  }

  CodeCache& cache_;
  const MemoryOperand& operand_;
  const StateSet dead_state_;
  Register address_ = kNoRegister;
  Register temporary_ = kNoRegister;
};

}  // namespace

void emit_marks(CodeCache& cache, const MemoryOperand& operand, uint8_t marks,
                StateSet dead_state) {
  MarkEmitter(cache, operand, dead_state).emit_all(marks);
}

}  // namespace heddle::runtime
