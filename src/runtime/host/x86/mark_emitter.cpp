#include "runtime/host/x86/mark_emitter.h"

#include <algorithm>
#include <bit>

#include "runtime/host/shadow/marks.h"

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
    if (operand_.size <= 8 && std::has_single_bit(operand_.size)) {
      emit_checked_update(marks);
    } else {
      emit_unconditional_update(marks);
    }
    if (saves_flags) emit_flag_restore();
  }

 private:
  // Takes no register of the operand, so its address stays available.
  Register allocate_register(Assembler& assembler) const {
    const StateSet available =
        0xffff & ~(to_state(kRsp) | to_state(address_) | to_state(temporary_) |
                   to_state(operand_.memory.base) | to_state(operand_.memory.index));
    const StateSet dead = available & dead_state_;
    const auto reg =
        static_cast<Register>(std::bit_width(dead != 0 ? dead : available & 0xfff) - 1);
    if (dead == 0) assembler.emit_store(get_save_slot(reg), reg);
    return reg;
  }

  void release_register(Assembler& assembler, Register reg) const {
    if ((dead_state_ & to_state(reg)) == 0) assembler.emit_load(reg, get_save_slot(reg));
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

  void load_address(Assembler& assembler) {
    address_ = allocate_register(assembler);
    if (operand_.absolute_address != 0) {
      assembler.emit_move_immediate(address_, operand_.absolute_address);
    } else {
      assembler.emit_load_address(address_, operand_.memory);
    }
    if (operand_.is_thread_local)
      assembler.emit_add(address_, to_memory(get_control_block().thread_pointer));
  }

  // Skips the update if the bytes have the marks already. Stack slots and globals nearly always do,
  // so their update is out of line.
  void emit_checked_update(uint8_t marks) {
    Assembler& hot = cache_.hot;
    Assembler& cold = cache_.cold;
    const bool is_static = operand_.absolute_address != 0 || operand_.is_thread_local;
    const bool is_repeated =
        is_static || (operand_.memory.base == kRsp && operand_.memory.index == kNoRegister);
    temporary_ = allocate_register(hot);
    if (is_static) load_address(hot);
    emit_missing_marks(hot, 0, operand_.size, marks);
    const uint64_t branch = hot.emit_branch(is_repeated ? kNotZero : kZero, cold.get_address());

    Assembler& update = is_repeated ? cold : hot;
    if (!is_static) load_address(update);
    emit_update(update, 0, operand_.size, marks);
    emit_flags(update, marks);
    if (!is_static) release_register(update, address_);
    if (is_repeated) {
      cold.emit_jump(hot.get_address());
    } else {
      Assembler::patch_jump(branch, hot.get_address());
    }
    if (is_static) release_register(hot, address_);
    release_register(hot, temporary_);
  }

  void emit_unconditional_update(uint8_t marks) {
    Assembler& hot = cache_.hot;
    temporary_ = allocate_register(hot);
    load_address(hot);
    for (int32_t offset = 0; offset < operand_.size;) {
      const uint32_t size = std::min(std::bit_floor<uint32_t>(operand_.size - offset), 8U);
      emit_missing_marks(hot, offset, size, marks);
      emit_update(hot, offset, size, marks);
      offset += static_cast<int32_t>(size);
    }
    emit_flags(hot, marks);
    release_register(hot, address_);
    release_register(hot, temporary_);
  }

  Memory get_shadow_operand(int32_t offset) const {
    Memory shadow = address_ != kNoRegister ? Memory{address_, offset} : operand_.memory;
    shadow.is_shadow = true;
    return shadow;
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

  // Flags the line, and touches the page unless it has its flag. Changes the address register.
  void emit_flags(Assembler& assembler, uint8_t marks) const {
    const bool is_write = (marks & kWritten) != 0;
    assembler.emit_shift_right(address_, 6);
    assembler.emit_store_immediate({address_}, 1, 1);
    assembler.emit_shift_right(address_, 6);
    assembler.emit_operation(kCompare, {address_}, is_write ? kWritablePage : kReadablePage, 1);

    Assembler& cold = cache_.cold;
    const bool is_cold = &assembler == &cold;
    const uint64_t branch = assembler.emit_branch(is_cold ? kNotBelow : kBelow, cold.get_address());
    const uint64_t argument = to_address(&get_control_block().helper_argument);
    cold.emit_store(Memory::at(argument), address_);
    if (is_write) cold.emit_store_immediate(Memory::at(argument + 7), kPageWriteFlag >> 56, 1);
    CodeCache::emit_helper_call(cold, cache_.touch_page_function);
    if (is_cold) {
      Assembler::patch_jump(branch, cold.get_address());
    } else {
      cold.emit_jump(branch);
    }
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
