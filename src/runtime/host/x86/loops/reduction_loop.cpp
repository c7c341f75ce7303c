#include "runtime/host/x86/loops/reduction_loop.h"

#include <algorithm>
#include <numeric>

#include "runtime/host/shadow/marks.h"
#include "runtime/host/x86/loops/loop_instruction.h"

namespace heddle::runtime {
namespace {

constexpr size_t kMaxLoopLength = 160;
constexpr uint64_t kMaxTableIndex = UINT16_MAX;
// Keeps the arithmetic on strides and offsets far from an overflow.
constexpr int64_t kMaxReductionStride = 1 << 16;

// The x86 condition codes of the ordered comparisons.
enum OrderCondition : uint8_t {
  kUnsignedLess = 2,
  kUnsignedAtLeast = 3,
  kUnsignedAtMost = 6,
  kUnsignedGreater = 7,
  kSignedLess = 12,
  kSignedAtLeast = 13,
  kSignedAtMost = 14,
  kSignedGreater = 15,
};

bool is_flags_operand(const ZydisDecodedOperand& operand) {
  return operand.type == ZYDIS_OPERAND_TYPE_REGISTER && operand.reg.value == ZYDIS_REGISTER_RFLAGS;
}

// Whether the results depend only on general registers, flags and operands, and only a load faults.
bool is_pure_instruction(const LoopInstruction& instruction) {
  static constexpr std::array kCategories{
      ZYDIS_CATEGORY_BINARY, ZYDIS_CATEGORY_LOGICAL,  ZYDIS_CATEGORY_SHIFT, ZYDIS_CATEGORY_ROTATE,
      ZYDIS_CATEGORY_CMOV,   ZYDIS_CATEGORY_DATAXFER, ZYDIS_CATEGORY_SETCC, ZYDIS_CATEGORY_CONVERT,
      ZYDIS_CATEGORY_BMI1,   ZYDIS_CATEGORY_BMI2,     ZYDIS_CATEGORY_LZCNT};
  const ZydisMnemonic mnemonic = instruction.mnemonic;
  if (mnemonic == ZYDIS_MNEMONIC_DIV || mnemonic == ZYDIS_MNEMONIC_IDIV ||
      instruction.address_width != 64 ||
      (std::ranges::count(kCategories, instruction.meta.category) == 0 &&
       mnemonic != ZYDIS_MNEMONIC_LEA && mnemonic != ZYDIS_MNEMONIC_CRC32 &&
       mnemonic != ZYDIS_MNEMONIC_POPCNT)) {
    return false;
  }
  const Instruction& summary = *instruction.summary;
  const auto is_plain_read = [](const MemoryOperand& operand) {
    return !operand.is_written && !operand.is_thread_local;
  };
  const auto is_supported = [](const ZydisDecodedOperand& operand) {
    return operand.type != ZYDIS_OPERAND_TYPE_REGISTER || is_flags_operand(operand) ||
           find_general_register(operand.reg.value) != kNoRegister;
  };
  return (summary.changes & to_state(kRsp)) == 0 &&
         (summary.relative_address == 0 ||
          summary.value_operation == ValueOperation::kLoadAddress) &&
         std::ranges::all_of(summary.get_operands(), is_plain_read) &&
         std::all_of(instruction.operands, instruction.operands + instruction.operand_count,
                     is_supported);
}

// Returns the instructions from `start` to a branch back to it, or none if they are no basic block.
std::vector<const Instruction*> list_loop_body(GuestCode& code, uint64_t start) {
  std::vector<const Instruction*> body;
  for (uint64_t address = start; body.size() < kMaxLoopLength; address = body.back()->next) {
    const Instruction& instruction = *body.emplace_back(&code.get_instruction(address));
    if (instruction.flow == Flow::kBranch && instruction.target == start) return body;
    const bool is_read_callback = instruction.flow == Flow::kCallback &&
                                  instruction.callback->mark == kCheckedRead &&
                                  (instruction.kills & kReturnSlot) != 0;
    if (instruction.flow != Flow::kNext && !is_read_callback) break;
  }
  return {};
}

// As list_loop_body, but returns none unless all are pure.
std::vector<LoopInstruction> decode_loop_body(GuestCode& code, uint64_t start) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  std::vector<LoopInstruction> body;
  for (const Instruction* summary : list_loop_body(code, start)) {
    LoopInstruction instruction{};
    instruction.summary = summary;
    if (summary->flow == Flow::kNext) {
      ZydisDecoderDecodeFull(&decoder, to_pointer(summary->address),
                             summary->next - summary->address, &instruction, instruction.operands);
      if (instruction.mnemonic == ZYDIS_MNEMONIC_NOP) continue;
      if (!is_pure_instruction(instruction)) return {};
    }
    body.push_back(instruction);
  }
  return body;
}

// The description of a computation, from which its value number follows.
class ValueDescription {
 public:
  void add_words(std::initializer_list<uint64_t> words) { words_.insert(words_.end(), words); }
  void add_number(const ContentHash& number) { add_words({number.low, number.high}); }
  ContentHash get_number() const { return hash_content(words_.data(), 8 * words_.size()); }

 private:
  std::vector<uint64_t> words_;
};

// Executes one iteration symbolically. A register holds a linear value or a value number, which is
// a hash of the instructions and operands that have computed it.
class IterationAnalysis {
 public:
  // The registers in `linear_registers` must change by `strides` in each iteration.
  IterationAnalysis(std::span<const LoopInstruction> body, StateSet linear_registers,
                    const LoopVariables& strides) {
    loop_.strides = strides;
    for (size_t index = 0; index < kRegisterCount; ++index) {
      if ((linear_registers >> index & 1) != 0) {
        registers_[index] = {Value::kLinear, LinearValue::of_variable(index)};
      }
    }
    for (const LoopInstruction& instruction : body) changed_ |= instruction.summary->changes;
    for (const LoopInstruction& instruction : body) add_instruction(instruction);
  }

  // Returns nullopt unless the iteration adds a constant to `reg`.
  std::optional<int64_t> find_stride(Register reg) const {
    const Value& value = registers_[reg];
    const auto stride = static_cast<int64_t>(value.linear.constant);
    const bool is_induction = value.kind == Value::kLinear &&
                              value.linear.factors == LinearValue::of_variable(reg).factors;
    if (!is_induction || stride > kMaxReductionStride || stride < -kMaxReductionStride)
      return std::nullopt;
    return stride;
  }

  std::optional<ReductionLoop> finish_loop() {
    ValueDescription function;
    for (size_t index = 0; index < loop_.accumulators.size(); ++index) {
      describe_register(loop_.accumulators[index], function);
    }
    for (Access& access : accesses_) add_to_stream(access);
    for (size_t index = 0; index < loop_.streams.size(); ++index) check_stream(index);
    for (const Access& access : accesses_) {
      if (!access.is_operand) continue;
      const ReadStream& stream = loop_.streams[access.stream_index];
      const auto operand_index = std::ranges::count(
          std::span(loop_.streams).first(access.stream_index), true, &ReadStream::is_operand);
      function.add_words({static_cast<uint64_t>(operand_index),
                          access.address.constant - stream.address.constant,
                          static_cast<uint64_t>(get_stride(stream.address))});
    }
    loop_.function_hash = function.get_number();
    combine_equal_streams();
    if (!is_supported_ || (killed_ & kAllFlags) != kAllFlags) return std::nullopt;
    return loop_;
  }

 private:
  struct Value {
    enum Kind : uint8_t { kUnread, kLinear, kNumbered, kClobbered };

    Kind kind = kUnread;
    LinearValue linear;
    ContentHash number{};
    uint64_t max = UINT64_MAX;
  };

  struct Access : ReadStream {
    size_t stream_index = 0;
  };

  // The first word of each part of a ValueDescription.
  enum Tag : uint64_t {
    kAccumulator,
    kParameter,
    kNumber,
    kInstruction,
    kOperand,
    kStream,
    kTable
  };

  int64_t get_stride(const LinearValue& value) const { return value.get_stride(loop_.strides); }

  std::optional<LinearValue> find_linear_value(Register reg) const {
    if (reg == kNoRegister) return LinearValue{};
    return registers_[reg].kind == Value::kLinear ? std::optional(registers_[reg].linear)
                                                  : std::nullopt;
  }

  std::optional<LinearValue> find_linear_address(const MemoryOperand& operand) const {
    if (operand.absolute_address != 0) return LinearValue{.constant = operand.absolute_address};
    const std::optional<LinearValue> base = find_linear_value(operand.memory.base);
    const std::optional<LinearValue> index = find_linear_value(operand.memory.index);
    if (!base || !index) return std::nullopt;
    LinearValue address = base->add_multiple(*index, operand.memory.scale);
    address.constant += operand.memory.displacement;
    return address;
  }

  // `operand` must have 64 bits or be an immediate. A word at a constant address becomes a
  // variable.
  std::optional<LinearValue> find_linear_operand(const LoopInstruction& instruction, size_t index) {
    const ZydisDecodedOperand& operand = instruction.operands[index];
    if (operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE)
      return LinearValue{.constant = operand.imm.value.u};
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER)
      return find_linear_value(find_general_register(operand.reg.value));
    const MemoryOperand& memory = instruction.summary->operands[0];
    const size_t variable = kRegisterCount + loop_.loaded_addresses.size();
    const std::optional<LinearValue> address = find_linear_address(memory);
    if (!address || variable == loop_.strides.size() ||
        ((to_state(memory.memory.base) | to_state(memory.memory.index)) & changed_) != 0) {
      return std::nullopt;
    }
    loop_.loaded_addresses.push_back(*address);
    return LinearValue::of_variable(variable);
  }

  // For cmp, returns the difference. Does not set the destination.
  std::optional<LinearValue> find_linear_result(const LoopInstruction& instruction) {
    const ZydisDecodedOperand& destination = instruction.operands[0];
    const ZydisDecodedOperand& source = instruction.operands[1];
    const ZydisMnemonic mnemonic = instruction.mnemonic;
    const bool has_immediate = source.type == ZYDIS_OPERAND_TYPE_IMMEDIATE;
    if (mnemonic == ZYDIS_MNEMONIC_MOV && has_immediate && destination.size == 32)
      return LinearValue{.constant = source.imm.value.u & UINT32_MAX};
    if (destination.size != 64) return std::nullopt;
    if (mnemonic == ZYDIS_MNEMONIC_MOV) return find_linear_operand(instruction, 1);
    if (mnemonic == ZYDIS_MNEMONIC_LEA)
      return find_linear_address(instruction.summary->operands[0]);
    const bool is_step = mnemonic == ZYDIS_MNEMONIC_INC || mnemonic == ZYDIS_MNEMONIC_DEC;
    const bool is_addition = mnemonic == ZYDIS_MNEMONIC_ADD || mnemonic == ZYDIS_MNEMONIC_INC;
    if (!is_step && !is_addition && mnemonic != ZYDIS_MNEMONIC_SUB &&
        mnemonic != ZYDIS_MNEMONIC_CMP) {
      return std::nullopt;
    }
    const std::optional<LinearValue> left = find_linear_operand(instruction, 0);
    if (!left) return std::nullopt;
    const std::optional<LinearValue> right =
        is_step ? LinearValue{.constant = 1} : find_linear_operand(instruction, 1);
    if (!right) return std::nullopt;
    const LinearValue result = left->add_multiple(*right, is_addition ? 1 : -1);
    is_zero_test_ = mnemonic != ZYDIS_MNEMONIC_CMP;
    comparison_ = is_zero_test_ ? LoopCondition{result, {}} : LoopCondition{*left, *right};
    numbered_flags_ = 0;
    return result;
  }

  void add_instruction(const LoopInstruction& instruction) {
    const Instruction& summary = *instruction.summary;
    killed_ |= summary.kills;
    if (summary.flow == Flow::kCallback) return add_callback(summary);
    if (summary.flow == Flow::kBranch) {
      is_supported_ &= comparison_ && (!is_zero_test_ || summary.condition == kNotZero);
      loop_.condition = comparison_.value_or(LoopCondition{});
      loop_.condition.condition = summary.condition;
      loop_.exit_address = summary.next;
      return;
    }
    loop_.instructions.push_back(&summary);
    const ZydisDecodedOperand& source = instruction.operands[1];
    const Register destination = instruction.operands[0].type == ZYDIS_OPERAND_TYPE_REGISTER
                                     ? find_general_register(instruction.operands[0].reg.value)
                                     : kNoRegister;
    if (const std::optional<LinearValue> result = find_linear_result(instruction)) {
      if (instruction.mnemonic != ZYDIS_MNEMONIC_CMP)
        registers_[destination] = {Value::kLinear, *result};
    } else if (instruction.mnemonic == ZYDIS_MNEMONIC_MOV && source.size == 64 &&
               source.type == ZYDIS_OPERAND_TYPE_REGISTER) {
      registers_[destination] = read_register(find_general_register(source.reg.value));
    } else {
      add_numbered_instruction(instruction);
    }
  }

  void add_callback(const Instruction& callback) {
    const std::optional<LinearValue> address = find_linear_value(kRdi);
    const std::optional<LinearValue> size = find_linear_value(kRsi);
    const bool has_known_size =
        !callback.is_guessed_callback() ||
        (size && size->factors == LoopVariables{} && size->constant == callback.callback->size);
    is_supported_ &= address && has_known_size;
    accesses_.push_back({{address.value_or(LinearValue{}), callback.callback->size, kCheckedRead}});
    ++loop_.callback_count;
    registers_[kR10] = registers_[kR11] = {Value::kClobbered};
    comparison_.reset();
    numbered_flags_ = 0;
  }

  const Value& read_register(Register reg) {
    Value& value = registers_[reg];
    is_supported_ &= value.kind != Value::kClobbered;
    if (value.kind == Value::kUnread) {
      ValueDescription description;
      description.add_words({kAccumulator, loop_.accumulators.size()});
      loop_.accumulators.push_back(reg);
      value = {Value::kNumbered, {}, description.get_number()};
    }
    return value;
  }

  void describe_parameter(const LinearValue& value, ValueDescription& description) {
    description.add_words(
        {kParameter, loop_.parameters.size(), static_cast<uint64_t>(get_stride(value))});
    loop_.parameters.push_back(value);
  }

  void describe_register(Register reg, ValueDescription& description) {
    if (const std::optional<LinearValue> value = find_linear_value(reg))
      return describe_parameter(*value, description);
    description.add_words({kNumber});
    description.add_number(read_register(reg).number);
  }

  void describe_memory(const MemoryOperand& operand, ValueDescription& description) {
    const Memory& memory = operand.memory;
    if (operand.size == 0) {
      is_supported_ &= operand.absolute_address == 0;
      description.add_words({static_cast<uint64_t>(memory.displacement), memory.scale});
      describe_register(memory.base, description);
      return describe_register(memory.index, description);
    }
    if (const std::optional<LinearValue> address = find_linear_address(operand)) {
      const auto operand_index = std::ranges::count(accesses_, true, &Access::is_operand);
      description.add_words({kStream, static_cast<uint64_t>(operand_index)});
      accesses_.push_back({{*address, operand.size, kTouched | kInput, true}});
      return;
    }
    const std::optional<LinearValue> table =
        find_linear_address({.memory = {memory.base, memory.displacement}});
    if (!table || get_stride(*table) != 0 || read_register(memory.index).max > kMaxTableIndex) {
      is_supported_ = false;
      return;
    }
    description.add_words({kTable, memory.scale});
    describe_parameter(*table, description);
    describe_register(memory.index, description);
    loop_.tables.push_back({*table, registers_[memory.index].max * memory.scale + operand.size});
  }

  // Returns an upper bound on the first operand's register after `instruction`.
  uint64_t find_max_result(const LoopInstruction& instruction) const {
    const ZydisDecodedOperand& source = instruction.operands[1];
    const uint32_t width = instruction.operands[0].size;
    if (width < 32) return UINT64_MAX;
    const uint64_t max = UINT64_MAX >> (64 - width);
    if (instruction.mnemonic == ZYDIS_MNEMONIC_MOVZX) return UINT64_MAX >> (64 - source.size);
    if (source.type != ZYDIS_OPERAND_TYPE_IMMEDIATE) return UINT64_MAX;
    if (instruction.mnemonic == ZYDIS_MNEMONIC_AND) return max & source.imm.value.u;
    if (instruction.mnemonic == ZYDIS_MNEMONIC_SHR && source.imm.value.u % width != 0)
      return max >> source.imm.value.u % width;
    return UINT64_MAX;
  }

  void add_numbered_instruction(const LoopInstruction& instruction) {
    const Instruction& summary = *instruction.summary;
    const std::span operands(instruction.operands, instruction.operand_count);
    ValueDescription description;
    description.add_words({kInstruction, instruction.mnemonic, operands.size()});
    for (const ZydisDecodedOperand& operand : operands) {
      description.add_words({kOperand, operand.type, operand.size});
      if (operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE) {
        description.add_words({operand.imm.value.u});
      } else if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) {
        describe_memory(summary.operands[0], description);
      } else if (!is_flags_operand(operand)) {
        const ZydisRegister name = operand.reg.value;
        description.add_words({name >= ZYDIS_REGISTER_AH && name <= ZYDIS_REGISTER_BH ? 1U : 0U});
        const Register reg = find_general_register(name);
        const bool is_overwritten =
            operand.actions == ZYDIS_OPERAND_ACTION_WRITE && (summary.kills & to_state(reg)) != 0;
        if (!is_overwritten && (summary.uses & to_state(reg)) != 0)
          describe_register(reg, description);
      }
    }
    if (const StateSet used_flags = summary.uses & kAllFlags) {
      is_supported_ &= (used_flags & ~numbered_flags_) == 0;
      description.add_number(flags_number_);
    }

    StateSet written = 0;
    for (size_t index = 0; index < operands.size(); ++index) {
      const ZydisDecodedOperand& operand = operands[index];
      if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) == 0) continue;
      ValueDescription result = description;
      result.add_words({index});
      if (is_flags_operand(operand)) {
        flags_number_ = result.get_number();
        numbered_flags_ = summary.kills & kAllFlags;
        comparison_.reset();
        continue;
      }
      const Register reg = find_general_register(operand.reg.value);
      is_supported_ &= (std::exchange(written, written | to_state(reg)) & to_state(reg)) == 0;
      registers_[reg] = {Value::kNumbered,
                         {},
                         result.get_number(),
                         index == 0 ? find_max_result(instruction) : UINT64_MAX};
    }
  }

  // The accesses of one kind to one array form a stream.
  void add_to_stream(Access& access) {
    const auto get_offset = [&](const ReadStream& stream) {
      return static_cast<int64_t>(access.address.constant - stream.address.constant);
    };
    const auto stream = std::ranges::find_if(loop_.streams, [&](const ReadStream& other) {
      return other.marks == access.marks && other.address.factors == access.address.factors &&
             get_stride(access.address) != 0 && get_offset(other) < kMaxReductionStride &&
             get_offset(other) > -kMaxReductionStride;
    });
    access.stream_index = stream - loop_.streams.begin();
    if (stream == loop_.streams.end()) return loop_.streams.push_back(access);
    const int64_t offset = get_offset(*stream);
    const int64_t begin = std::min<int64_t>(offset, 0);
    stream->size = std::max<int64_t>(stream->size, offset + access.size) - begin;
    stream->address.constant += begin;
  }

  void check_stream(size_t index) {
    const ReadStream& stream = loop_.streams[index];
    std::vector<bool> is_read(stream.size);
    for (const Access& access : accesses_) {
      if (access.stream_index != index) continue;
      const auto offset = static_cast<int64_t>(access.address.constant - stream.address.constant);
      std::fill_n(is_read.begin() + offset, access.size, true);
    }
    const int64_t stride = get_stride(stream.address);
    const auto size = static_cast<int64_t>(stream.size);
    is_supported_ &= stride <= size && stride >= -size && std::ranges::count(is_read, false) == 0;
  }

  // The callbacks usually announce the same bytes that the operands read.
  void combine_equal_streams() {
    for (ReadStream& operand : loop_.streams) {
      for (ReadStream& callback : loop_.streams) {
        if (operand.is_operand && !callback.is_operand && operand.address == callback.address &&
            operand.size == callback.size) {
          operand.marks |= std::exchange(callback.marks, 0);
        }
      }
    }
    std::erase_if(loop_.streams, [](const ReadStream& stream) { return stream.marks == 0; });
  }

  ReductionLoop loop_;
  std::array<Value, kRegisterCount> registers_;
  std::vector<Access> accesses_;
  StateSet changed_ = 0;
  StateSet killed_ = 0;
  bool is_supported_ = true;
  // The flags come from `comparison_`, or else those in numbered_flags_ have flags_number_.
  std::optional<LoopCondition> comparison_;
  bool is_zero_test_ = false;  // Only the zero flag is that of the comparison.
  StateSet numbered_flags_ = 0;
  ContentHash flags_number_{};
};

}  // namespace

LinearValue LinearValue::add_multiple(const LinearValue& other, uint64_t factor) const {
  LinearValue sum = *this;
  for (size_t index = 0; index < factors.size(); ++index)
    sum.factors[index] += factor * other.factors[index];
  sum.constant += factor * other.constant;
  return sum;
}

uint64_t LinearValue::evaluate(const LoopVariables& variables) const {
  return std::inner_product(factors.begin(), factors.end(), variables.begin(), constant);
}

uint64_t ReductionLoop::count_repetitions(const LoopVariables& variables) const {
  // Within these bounds no sum overflows, and signed and unsigned comparisons agree.
  constexpr uint64_t kMaxValue = uint64_t{1} << 60;
  constexpr int64_t kMaxCount = int64_t{1} << 32;
  const uint64_t left = condition.left.evaluate(variables);
  const uint64_t right = condition.right.evaluate(variables);
  const int64_t left_stride = condition.left.get_stride(strides);
  const int64_t right_stride = condition.right.get_stride(strides);
  const auto is_small = [](int64_t stride) {
    return stride <= kMaxReductionStride && stride >= -kMaxReductionStride;
  };
  if (!is_small(left_stride) || !is_small(right_stride) || left_stride == right_stride) return 0;
  // The loop continues while distance + iteration * stride is positive.
  auto distance = static_cast<int64_t>(left - right);
  int64_t stride = left_stride - right_stride;
  if (left - right + kMaxValue >= 2 * kMaxValue) return 0;
  const uint8_t code = condition.condition;
  const bool is_less = code == kUnsignedLess || code == kSignedLess;
  const bool is_at_most = code == kUnsignedAtMost || code == kSignedAtMost;
  const bool is_at_least = code == kUnsignedAtLeast || code == kSignedAtLeast;
  if (is_less || is_at_most || (code == kNotZero && distance < 0)) {
    distance = -distance;
    stride = -stride;
  } else if (!is_at_least && code != kUnsignedGreater && code != kSignedGreater &&
             code != kNotZero) {
    return 0;
  }
  if (is_at_most || is_at_least) ++distance;
  if (distance <= 0 || stride >= 0) return 0;
  const int64_t count = std::min((distance - stride - 1) / -stride, kMaxCount);
  const uint64_t last_left = left + (count - 1) * left_stride;
  const uint64_t last_right = right + (count - 1) * right_stride;
  return code == kNotZero || std::max({left, right, last_left, last_right}) < kMaxValue ? count : 0;
}

std::optional<ReductionLoop> find_reduction_loop(GuestCode& code, uint64_t address) {
  const std::vector<LoopInstruction> body = decode_loop_body(code, address);
  if (body.empty()) return std::nullopt;
  // The first analysis assumes that all registers are linear, and the second only those that are.
  LoopVariables strides{};
  const IterationAnalysis assumption(body, UINT16_MAX, strides);
  StateSet linear_registers = 0;
  for (size_t index = 0; index < kRegisterCount; ++index) {
    const std::optional<int64_t> stride = assumption.find_stride(static_cast<Register>(index));
    if (stride) linear_registers |= 1U << index;
    strides[index] = stride.value_or(0);
  }
  IterationAnalysis analysis(body, linear_registers, strides);
  for (size_t index = 0; index < kRegisterCount; ++index) {
    if ((linear_registers >> index & 1) != 0 &&
        analysis.find_stride(static_cast<Register>(index)) !=
            static_cast<int64_t>(strides[index])) {
      return std::nullopt;
    }
  }
  std::optional<ReductionLoop> loop = analysis.finish_loop();
  if (loop && loop->accumulators.size() == 1) {
    loop->affine_accumulator = find_affine_accumulator(body, loop->accumulators[0]);
    if (loop->affine_accumulator &&
        loop->affine_accumulator->low_mask >= InterleavedLoop::kLaneCount - 1) {
      loop->interleaved = interleave_loop(body, loop->accumulators[0]);
    }
  }
  return loop;
}

}  // namespace heddle::runtime
