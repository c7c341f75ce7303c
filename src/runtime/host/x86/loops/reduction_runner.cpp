#include "runtime/host/x86/loops/reduction_runner.h"

#include <algorithm>

#include "runtime/guest/state.h"
#include "runtime/host/machine/native/helpers.h"

namespace heddle::runtime {
namespace {

// Fewer instructions take less time in translated code than a call of the host and the hashes do.
constexpr uint64_t kMinSkippedInstructionCount = 2048;
// Each chunk of iterations has its own result, so inputs with a common prefix share results.
constexpr uint64_t kChunkIterationCount = uint64_t{1} << 16;
// The call of the host is bypassed after this many consecutive short runs, for exponentially more
// entries.
constexpr uint32_t kToleratedShortRunCount = 3;
constexpr uint32_t kMaxBypassExponent = 12;

constexpr size_t kFirstAccumulatorIndex = 3;  // In a key.

constexpr std::array kCalleeSavedRegisters{kRbx, kRbp, kR12, kR13, kR14, kR15};

// Returns where a translator exit keeps each register of the guest.
std::array<uint64_t*, kRegisterCount> locate_registers(ScratchRegisters& scratch) {
  Context& context = get_control_block().helper_context;
  return {&scratch.rax, &scratch.rcx, &scratch.rdx, &context.rbx, &context.rsp, &context.rbp,
          &scratch.rsi, &scratch.rdi, &scratch.r8,  &scratch.r9,  &scratch.r10, &scratch.r11,
          &context.r12, &context.r13, &context.r14, &context.r15};
}

// Returns the bytes that the next `iteration_count` iterations read, at least one.
AddressRange get_stream_range(const ReductionLoop& loop, const ReadStream& stream,
                              const LoopVariables& variables, uint64_t iteration_count) {
  const uint64_t first = stream.address.evaluate(variables);
  const int64_t stride = stream.address.get_stride(loop.strides);
  const uint64_t last = first + (iteration_count - 1) * stride;
  return stride < 0 ? AddressRange{last, first + stream.size}
                    : AddressRange{first, last + stream.size};
}

// The bytes below the stack pointer are left to translated code: a callback writes its return
// address there, and checks for a use after return.
bool is_readable_range(AddressRange range, uint64_t stack_pointer) {
  const uint64_t max_size = guest_configuration.settings.memory_limit_mib * kMebibyte;
  if (!kGuestMemory.contains(range.begin) || !kGuestMemory.contains(range.end + kPageSize) ||
      range.size() > max_size ||
      (range.begin < stack_pointer &&
       range.end + kLineSize > stack_pointer - HEDDLE_RETURNED_FRAMES_SIZE)) {
    return false;
  }
  for (uint64_t page = range.begin & -kPageSize; page < range.end; page += kPageSize) {
    uint8_t byte = 0;
    if (page_tracker->find_page_hash(page / kPageSize) == nullptr &&
        !heddle_copy_or_fail(&byte, to_pointer(page), sizeof byte)) {
      return false;
    }
  }
  return true;
}

// The loop does not count toward the length of a part, since it has its own results.
void charge_accesses(int64_t access_count) {
  ControlBlock& block = get_control_block();
  const bool is_deferred = block.parts.deferred_budget > access_count;
  (is_deferred ? block.parts.deferred_budget : block.access_budget) -= access_count;
}

}  // namespace

ReductionRunner::LoopSite* ReductionRunner::find_site(uint64_t guest_address) {
  if (const auto known = sites_.find(guest_address); known != sites_.end())
    return known->second.get();
  // The marks of monitored code depend on the instruction.
  if (monitor_marking != MonitorMarking::kOff) return nullptr;
  std::optional<ReductionLoop> loop = find_reduction_loop(code_, guest_address);
  if (!loop || loop->accumulators.size() > kMaxAccumulatorCount) return nullptr;
  exit_addresses_.insert(loop->exit_address);
  return (sites_[guest_address] = std::make_unique<LoopSite>(LoopSite{std::move(*loop)})).get();
}

bool ReductionRunner::is_loop_boundary(uint64_t guest_address) {
  return find_site(guest_address) != nullptr || exit_addresses_.contains(guest_address);
}

// The code takes the registers and the iteration count from TranslatorData::reduction_frame, and
// returns the registers there.
ReductionRunner::LoopFunction ReductionRunner::emit_iterations(auto emit_body) {
  Assembler& assembler = cache_.optimized.side;
  const ReductionFrame& frame = get_translator_data().reduction_frame;
  const auto for_each_host_register = [](auto visit) {
    visit(kRsp);
    std::ranges::for_each(kCalleeSavedRegisters, visit);
  };
  const uint64_t entry = assembler.get_address();
  for_each_host_register(
      [&](Register reg) { assembler.emit_store(to_memory(frame.host_registers[reg]), reg); });
  for (size_t index = 0; index < kRegisterCount; ++index) {
    assembler.emit_load(static_cast<Register>(index), to_memory(frame.registers[index]));
  }
  assembler.align_with_nops(32);
  const uint64_t loop_code = assembler.get_address();
  emit_body(assembler);
  assembler.emit_operation(kSubtract, to_memory(frame.iteration_count), 1, sizeof(uint64_t));
  assembler.emit_branch(kNotZero, loop_code);
  for (size_t index = 0; index < kRegisterCount; ++index) {
    assembler.emit_store(to_memory(frame.registers[index]), static_cast<Register>(index));
  }
  for_each_host_register(
      [&](Register reg) { assembler.emit_load(reg, to_memory(frame.host_registers[reg])); });
  assembler.emit_bytes({0xc3});  // ret
  return reinterpret_cast<LoopFunction>(to_pointer(entry));
}

void ReductionRunner::emit_loop_entry(Assembler& assembler, uint64_t guest_address) {
  if (find_site(guest_address) == nullptr) return;
  LoopSite& site = *sites_.at(guest_address);
  site.bypass_count = &cache_.add_counter(0);
  site.run_iterations = emit_iterations([&](Assembler& body) {
    for (const Instruction* instruction : site.loop.instructions) {
      if (instruction->relative_address != 0) {
        body.emit_move_immediate(instruction->destination, instruction->relative_address);
      } else {
        body.emit_copy(instruction->address, instruction->next - instruction->address);
      }
    }
  });
  if (const std::optional<InterleavedLoop>& interleaved = site.loop.interleaved) {
    site.run_lanes = emit_iterations([&](Assembler& body) {
      body.emit_copy(to_address(interleaved->code.data()), interleaved->code.size());
    });
  }

  assembler.emit_operation(kSubtract, to_memory(*site.bypass_count), 1, sizeof(int32_t));
  assembler.emit_branch(kSign, cache_.cold.get_address());
  cache_.emit_exit({TranslatorExit::Kind::kReductionLoop, guest_address});
  site.continuation = cache_.cold.get_address();
  cache_.emit_context_load();
  cache_.cold.emit_jump(assembler.get_address());
}

uint64_t ReductionRunner::skip_iterations(uint64_t guest_address, ScratchRegisters& registers) {
  LoopSite& site = *sites_.at(guest_address);
  const std::array locations = locate_registers(registers);
  LoopVariables variables{};
  for (size_t index = 0; index < kRegisterCount; ++index) variables[index] = *locations[index];
  if (try_skip_iterations(site, variables)) {
    for (size_t index = 0; index < kRegisterCount; ++index) *locations[index] = variables[index];
    site.short_run_count = 0;
  } else if (site.short_run_count < kToleratedShortRunCount + kMaxBypassExponent) {
    ++site.short_run_count;
  }
  *site.bypass_count = (1 << site.short_run_count >> kToleratedShortRunCount) / 2;
  return site.continuation;
}

bool ReductionRunner::try_skip_iterations(const LoopSite& site, LoopVariables& variables) {
  const ReductionLoop& loop = site.loop;
  for (size_t index = 0; index < loop.loaded_addresses.size(); ++index) {
    const uint64_t address = loop.loaded_addresses[index].evaluate(variables);
    if (!is_readable_range({address, address + sizeof(uint64_t)}, variables[kRsp])) return false;
    mark_guest_range(address, sizeof(uint64_t), kTouched | kInput);
    variables[kRegisterCount + index] = *to_pointer<uint64_t>(address);
  }
  uint64_t count = loop.count_repetitions(variables);
  const auto access_count = static_cast<int64_t>(count) * loop.callback_count;
  if (count * loop.instructions.size() < kMinSkippedInstructionCount ||
      access_count > get_total_access_budget() || !can_read_operands(loop, variables, count)) {
    return false;
  }
  charge_accesses(access_count);
  for (const ReadStream& stream : loop.streams) {
    const AddressRange range = get_stream_range(loop, stream, variables, count);
    mark_guest_range(range.begin, range.size(), stream.marks);
  }
  while (count != 0) {
    const uint64_t chunk_count = std::min(count, kChunkIterationCount);
    run_chunk(site, variables, chunk_count);
    count -= chunk_count;
  }
  return true;
}

// The accesses to a table are not known, so it must need no marks.
bool ReductionRunner::can_read_operands(const ReductionLoop& loop, const LoopVariables& variables,
                                        uint64_t iteration_count) const {
  const auto is_constant = [&](const LookupTable& table) {
    const uint64_t begin = table.address.evaluate(variables);
    for (uint64_t offset = 0; offset < table.size; offset += kPageSize) {
      if (!code_.is_constant(begin + offset)) return false;
    }
    return code_.is_constant(begin + table.size - 1);
  };
  const auto is_readable = [&](const ReadStream& stream) {
    return is_readable_range(get_stream_range(loop, stream, variables, iteration_count),
                             variables[kRsp]);
  };
  return std::ranges::all_of(loop.tables, is_constant) &&
         std::ranges::all_of(loop.streams, is_readable);
}

void ReductionRunner::run_chunk(const LoopSite& site, LoopVariables& variables,
                                uint64_t iteration_count) {
  const ReductionLoop& loop = site.loop;
  Accumulators result{};
  if (const std::optional<AffineAccumulator>& affine = loop.affine_accumulator) {
    uint64_t& accumulator = variables[loop.accumulators[0]];
    const uint64_t start = accumulator;
    // One iteration from two start values gives the bits of the factor that matter.
    const uint64_t unit = affine->low_mask + 1;
    accumulator = (start & affine->low_mask) + unit;
    const uint64_t raised_value = compute_result(site, variables, 1)[0];
    accumulator -= unit;
    const uint64_t factor = (raised_value - compute_result(site, variables, 1)[0]) / unit;
    result[0] = affine->extend_result(find_result(site, variables, iteration_count)[0], start,
                                      factor, iteration_count);
  } else {
    result = find_result(site, variables, iteration_count);
  }
  for (size_t index = 0; index < kRegisterCount; ++index) {
    variables[index] += iteration_count * loop.strides[index];
  }
  for (size_t index = 0; index < loop.accumulators.size(); ++index) {
    variables[loop.accumulators[index]] = result[index];
  }
}

ReductionRunner::Accumulators ReductionRunner::find_result(const LoopSite& site,
                                                           const LoopVariables& variables,
                                                           uint64_t iteration_count) {
  const ReductionLoop& loop = site.loop;
  key_words_ = {loop.function_hash.low, loop.function_hash.high, iteration_count};
  for (const Register reg : loop.accumulators) key_words_.push_back(variables[reg]);
  for (const LinearValue& value : loop.parameters) key_words_.push_back(value.evaluate(variables));
  for (const ReadStream& stream : loop.streams) {
    if (stream.is_operand) {
      add_content_to_key(get_stream_range(loop, stream, variables, iteration_count));
    }
  }
  const ContentHash key = hash_key();
  ResultSet& results = results_[key.high % kSetCount];
  if (auto* known = std::ranges::find(results, key, &Result::key); known != results.end()) {
    return known->accumulators;
  }
  const Accumulators result = loop.interleaved ? compute_lanes(site, variables, iteration_count)
                                               : compute_result(site, variables, iteration_count);
  add_result({key, result});
  return result;
}

ContentHash ReductionRunner::hash_key() const {
  return hash_content(key_words_.data(), std::span(key_words_).size_bytes());
}

void ReductionRunner::add_result(const Result& result) {
  ResultSet& results = results_[result.key.high % kSetCount];
  std::shift_right(results.begin(), results.end(), 1);
  results[0] = result;
}

ReductionRunner::Accumulators ReductionRunner::compute_lanes(const LoopSite& site,
                                                             const LoopVariables& variables,
                                                             uint64_t iteration_count) {
  const auto& lanes = site.loop.interleaved->registers;
  const Register accumulator = site.loop.accumulators[0];
  ReductionFrame& frame = get_translator_data().reduction_frame;
  // A lane's registers are unused ones of the first lane.
  for (size_t lane = 0; lane < lanes.size(); ++lane) {
    for (size_t index = 0; index < kRegisterCount; ++index) {
      if (lane == 0 || lanes[lane][index] != lanes[0][index])
        frame.registers[lanes[lane][index]] = variables[index];
    }
    frame.registers[lanes[lane][accumulator]] ^= lane;
  }
  frame.iteration_count = iteration_count;
  site.run_lanes();
  for (size_t lane = 1; lane < lanes.size(); ++lane) {
    key_words_[kFirstAccumulatorIndex] = variables[accumulator] ^ lane;
    add_result({hash_key(), {frame.registers[lanes[lane][accumulator]]}});
  }
  return {frame.registers[accumulator]};
}

ReductionRunner::Accumulators ReductionRunner::compute_result(const LoopSite& site,
                                                              const LoopVariables& variables,
                                                              uint64_t iteration_count) {
  ReductionFrame& frame = get_translator_data().reduction_frame;
  std::copy_n(variables.begin(), kRegisterCount, frame.registers.begin());
  frame.iteration_count = iteration_count;
  site.run_iterations();
  Accumulators result{};
  for (size_t index = 0; index < site.loop.accumulators.size(); ++index) {
    result[index] = frame.registers[site.loop.accumulators[index]];
  }
  return result;
}

// The pieces count from the start of `range`, so the key does not depend on its address.
void ReductionRunner::add_content_to_key(AddressRange range) {
  for (uint64_t begin = range.begin; begin < range.end; begin += kPageSize) {
    const uint64_t size = std::min(range.end - begin, kPageSize);
    const bool is_page = begin % kPageSize == 0 && size == kPageSize;
    const ContentHash* known = is_page ? page_tracker->find_page_hash(begin / kPageSize) : nullptr;
    const ContentHash hash = known != nullptr ? *known : hash_content(to_pointer(begin), size);
    key_words_.insert(key_words_.end(), {hash.low, hash.high});
  }
}

}  // namespace heddle::runtime
