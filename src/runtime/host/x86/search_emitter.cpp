#include "runtime/host/x86/search_emitter.h"

#include <bit>

#include "runtime/host/machine/native/shadow_faults.h"
#include "runtime/host/shadow/marks.h"
#include "runtime/host/support/line.h"
#include "runtime/host/x86/mark_emitter.h"

namespace heddle::runtime {
namespace {

// The table pays if one run in this many is a hit.
constexpr int32_t kCreditPerHit = 3;
constexpr int32_t kMaxCredit = 2 * kInitialSearchCredit;
constexpr int32_t kBypassedRunCount = 64 * kInitialSearchCredit;
// Rejected results exhaust the credit sooner, but mostly end with the segment that builds a
// container.
constexpr int32_t kCreditPerRejection = 16;
constexpr int32_t kBypassedRunCountAfterRejection = 2048;
// Without this margin, the plain misses between the rejections could start the long bypass.
constexpr int32_t kMinCreditAfterRejection = kInitialSearchCredit / 2;

const SearchState& get_search_state() { return get_translator_data().search_state; }

class SearchEmitter {
 public:
  SearchEmitter(CodeCache& cache, const SearchLoop& loop)
      : cache_(cache),
        main_(cache.optimized.main),
        loop_(loop),
        entry_(loop.entry_register),
        scratch_(loop.scratch_register) {}

  void emit_count() { main_.emit_operation(kSubtract, to_memory(*loop_.credit), 1, 8); }

  void emit_bypass() {
    main_.emit_operation(kCompare, to_memory(*loop_.credit), -kBypassedRunCount, 8);
    emit_credit_reset(kNotZero, kInitialSearchCredit);
  }

  // Sets the zero flag if the entry applies and the access budget covers it.
  void emit_lookup() {
    main_.emit_move_immediate(entry_, loop_.number);
    for (const Register key : loop_.keys) main_.emit_crc32(entry_, key);
    main_.emit_operation(kAnd, entry_, (SearchState::kResultCount - 1) * sizeof(SearchResult));
    emit_tag(scratch_);
    main_.emit_compare(scratch_, get_field(entry_, offsetof(SearchResult, tag)));
    std::vector<uint64_t> mismatches{main_.emit_branch(kNotZero, 0)};
    for (size_t index = 0; index < loop_.keys.size(); ++index) {
      main_.emit_compare(loop_.keys[index], get_word(entry_, index));
      mismatches.push_back(main_.emit_branch(kNotZero, 0));
    }
    emit_remaining_budget();
    main_.emit_shift_right(scratch_, 63);
    for (const uint64_t mismatch : mismatches) Assembler::patch_jump(mismatch, main_.get_address());
  }

  void emit_hit() {
    main_.emit_operation(kAdd, to_memory(*loop_.credit), kCreditPerHit, 8);
    emit_remaining_budget();
    main_.emit_store(to_memory(get_control_block().access_budget), scratch_);
    const size_t first_index = loop_.keys.size();
    if (loop_.has_live_return_slot) {
      main_.emit_load(scratch_, get_word(entry_, first_index + loop_.results.size()));
      main_.emit_store({kRsp, -8}, scratch_);
    }
    for (const bool loads_entry_register : {false, true}) {
      for (size_t index = 0; index < loop_.results.size(); ++index) {
        if ((loop_.results[index] == entry_) != loads_entry_register) continue;
        main_.emit_load(loop_.results[index], get_word(entry_, first_index + index));
      }
    }
    for (const Register reg : loop_.cleared_registers) main_.emit_clear(reg);
  }

  void emit_start() {
    main_.emit_operation(kCompare, to_memory(*loop_.credit), kMaxCredit, 8);
    emit_credit_reset(kSign, kMaxCredit);
    const SearchState& state = get_search_state();
    main_.emit_store_immediate(get_field(entry_, offsetof(SearchResult, tag)), 0, 8);
    for (size_t index = 0; index < loop_.keys.size(); ++index) {
      main_.emit_store(get_word(entry_, index), loop_.keys[index]);
    }
    main_.emit_store(to_memory(state.result_offset), entry_);
    main_.emit_store_immediate(to_memory(state.is_rejected), 0, 1);
    main_.emit_load(scratch_, to_memory(get_control_block().access_budget));
    main_.emit_negate(scratch_);
    main_.emit_store(to_memory(state.negated_budget), scratch_);
  }

  void emit_store() {
    const SearchState& state = get_search_state();
    const Register entry = loop_.final_register;
    main_.emit_operation(kCompare, to_memory(state.is_rejected), 0, 1);
    const uint64_t acceptance = main_.emit_branch(kZero, 0);
    main_.emit_operation(kSubtract, to_memory(*loop_.credit), kCreditPerRejection, 8);
    main_.emit_operation(kCompare, to_memory(*loop_.credit), kMinCreditAfterRejection, 8);
    emit_credit_reset(kNotSign, kBypassedRunCountAfterRejection - kBypassedRunCount);
    const uint64_t skip = main_.emit_jump(0);
    Assembler::patch_jump(acceptance, main_.get_address());
    main_.emit_operation(kAdd, to_memory(get_control_block().parts.stored_search_count), 1, 8);
    main_.emit_load(entry, to_memory(state.result_offset));
    size_t index = loop_.keys.size();
    for (const Register result : loop_.results) main_.emit_store(get_word(entry, index++), result);

    const Register value = entry == kRax ? kRcx : kRax;
    main_.emit_store(get_save_slot(value), value);
    if (loop_.has_live_return_slot) {
      main_.emit_load(value, {kRsp, -8});
      main_.emit_store(get_word(entry, index), value);
    }
    main_.emit_load(value, to_memory(get_control_block().access_budget));
    main_.emit_add(value, to_memory(state.negated_budget));
    main_.emit_store(get_field(entry, offsetof(SearchResult, budget_change)), value);
    emit_tag(value);
    main_.emit_store(get_field(entry, offsetof(SearchResult, tag)), value);
    main_.emit_load(value, get_save_slot(value));
    Assembler::patch_jump(skip, main_.get_address());
  }

 private:
  // `entry` has the offset of a SearchResult in the table.
  static Memory get_field(Register entry, size_t offset) {
    return {entry,
            to_memory(get_search_state().results).displacement + static_cast<int32_t>(offset)};
  }
  static Memory get_word(Register entry, size_t index) {
    const SearchState& state = get_search_state();
    const auto& words = state.results[0].words;
    static_assert(sizeof state.further_words == sizeof state.results);
    return {entry, to_memory(index < words.size() ? words[index]
                                                  : state.further_words[0][index - words.size()])
                       .displacement};
  }

  void emit_credit_reset(Condition skipping_condition, int32_t credit) {
    const uint64_t skip = main_.emit_branch(skipping_condition, 0);
    main_.emit_store_immediate(to_memory(*loop_.credit), credit, 8);
    Assembler::patch_jump(skip, main_.get_address());
  }

  void emit_tag(Register destination) {
    main_.emit_move_immediate(destination, loop_.number << 48);
    main_.emit_add(destination, to_memory(get_control_block().search_epoch));
  }

  void emit_remaining_budget() {
    main_.emit_load(scratch_, to_memory(get_control_block().access_budget));
    main_.emit_add(scratch_, get_field(entry_, offsetof(SearchResult, budget_change)));
  }

  CodeCache& cache_;
  Assembler& main_;
  const SearchLoop& loop_;
  const Register entry_;
  const Register scratch_;
};

// Rejects the running search if `operand` is on a stack, or its shadow has kWritten.
void emit_probe(CodeCache& cache, const MemoryOperand& operand, Register temporary) {
  Assembler& main = cache.optimized.main;
  Assembler& side = cache.optimized.side;
  const uint64_t begin = main.get_address();
  if (operand.size != 0) {
    Memory shadow = operand.memory;
    shadow.is_shadow = true;
    main.emit_load(temporary, shadow, operand.size);
    main.emit_and(temporary, cache.add_constant(kWritten * kLowBitOfEachByte), 8);
    main.emit_branch(kNotZero, side.get_address());
  }
  emit_thread_area_test(main, temporary, operand.memory);
  const uint64_t end = main.emit_branch(kZero, side.get_address());
  add_shadow_test({begin, end}, end);
  side.emit_store_immediate(to_memory(get_search_state().is_rejected), 1, 1);
  side.emit_jump(end);
}

void emit_probe_operation(CodeCache& cache, const GuestOperation& operation) {
  Assembler& main = cache.optimized.main;
  const StateSet available = 0xffff & ~(to_state(kRsp) | operation.instruction.uses);
  const StateSet dead = available & operation.free_state;
  const auto temporary = static_cast<Register>(std::bit_width(dead != 0 ? dead : available) - 1);
  emit_preserving_flags(main, operation.free_state, [&] {
    if (dead == 0) main.emit_store(get_save_slot(temporary), temporary);
    emit_probe(cache, operation.instruction.operands[0], temporary);
    if (dead == 0) main.emit_load(temporary, get_save_slot(temporary));
  });
}

}  // namespace

void emit_search_operation(CodeCache& cache, const GuestOperation& operation) {
  const Flow flow = operation.instruction.flow;
  if (flow == Flow::kProbeSearch) return emit_probe_operation(cache, operation);
  SearchEmitter emitter(cache, *operation.search);
  switch (flow) {
    case Flow::kCountSearch:
      return emitter.emit_count();
    case Flow::kBypassSearch:
      return emitter.emit_bypass();
    case Flow::kLookUpSearch:
      return emitter.emit_lookup();
    case Flow::kLoadSearchResult:
      return emitter.emit_hit();
    case Flow::kStartSearch:
      return emitter.emit_start();
    default:
      return emitter.emit_store();
  }
}

}  // namespace heddle::runtime
