#include "runtime/host/x86/guest_code.h"

#include <algorithm>
#include <string_view>

#include "runtime/host/machine/native/watchdog.h"
#include "runtime/host/support/unwinder.h"
#include "runtime/host/x86/decoder.h"

namespace heddle::runtime {
namespace {

// In an address, selects the variant of the instruction that guesses no callback.
constexpr uint64_t kNoGuessFlag = uint64_t{1} << 63;
constexpr int kMaxLookaheadCount = 48;
constexpr StateSet kCallbackKills = to_state(kR10) | to_state(kR11) | kAllFlags;
constexpr StateSet kHelperUses =
    to_state(kRax) | to_state(kRdi) | to_state(kRsi) | to_state(kRdx) | kReturnSlot;
constexpr StateSet kHelperKills = kCallbackKills | to_state(kRcx) | to_state(kR8) | to_state(kR9);

bool contains_address(const std::vector<AddressRange>& ranges, uint64_t address) {
  return std::ranges::any_of(ranges,
                             [&](const AddressRange& range) { return range.contains(address); });
}

const AccessCallback* find_callback(uint64_t address) {
  const auto* callback =
      std::ranges::find(heddle_access_callbacks, address, &AccessCallback::address);
  return callback != std::end(heddle_access_callbacks) ? callback : nullptr;
}

// Guesses the size that a call of a range callback passes from the nearest `mov esi, size`.
const AccessCallback* guess_range_callback(const Instruction& call) {
  constexpr uint8_t kMoveToEsi = 0xbe;
  constexpr uint64_t kMaxDistance = 48;
  const bool is_read = call.target == to_address(heddle_read_range_callback);
  if (!is_read && call.target != to_address(heddle_write_range_callback)) return nullptr;
  for (uint64_t address = call.address - 5; call.address - address < kMaxDistance; --address) {
    const uint32_t size = *to_pointer<uint32_t>(address + 1);
    if (*to_pointer(address) != kMoveToEsi || size > kPageSize) continue;
    for (const AccessCallback& callback : heddle_access_callbacks) {
      if (size > 1 && callback.size == size &&
          (callback.mark == HEDDLE_MARK_CHECKED_READ) == is_read)
        return &callback;
    }
    break;
  }
  return nullptr;
}

// The macro helper_call of abi/callbacks.S starts with `bt $46, %rsp` and a short `jnc`, which only
// the host takes.
constexpr std::string_view kHostStackTest = "\x48\x0f\xba\xe4\x2e\x73";

}  // namespace

const Instruction& GuestCode::get_instruction(uint64_t address) {
  const Instruction*& instruction = instructions_by_address_[address];
  if (instruction == nullptr)
    instruction = &instructions_.emplace_back(classify_instruction(address));
  return *instruction;
}

bool GuestCode::is_constant(uint64_t address) const {
  return contains_address(constant_ranges_, address);
}

bool GuestCode::is_code(uint64_t address) const { return contains_address(code_ranges_, address); }

Instruction GuestCode::classify_instruction(uint64_t address) {
  const bool may_guess = (address & kNoGuessFlag) == 0;
  address &= ~kNoGuessFlag;
  const uint64_t return_instruction = to_address(heddle_helper_return);
  const auto make_callback = [&](const AccessCallback* callback, uint64_t next, StateSet kills) {
    return Instruction{.address = address,
                       .next = next,
                       .flow = Flow::kCallback,
                       .uses = to_state(kRdi),
                       .kills = kills,
                       .changes = kills,
                       .callback = callback};
  };
  if (!is_code(address)) return make_unsupported(address, "code outside the program's libraries");
  if (const AccessCallback* callback = find_callback(address)) {
    return make_callback(callback, return_instruction, kCallbackKills);
  }
  if (address == to_address(heddle_helper_entry)) {
    return {.address = address,
            .next = return_instruction,
            .flow = Flow::kHelper,
            .uses = kHelperUses,
            .kills = kHelperKills,
            .changes = kHelperKills | kHelperUses};
  }
  if (is_runtime_code(address) &&
      std::string_view(to_pointer<char>(address), kHostStackTest.size()) == kHostStackTest) {
    const uint64_t next = address + kHostStackTest.size() + 1;
    return {.address = address, .next = next, .target = next, .flow = Flow::kJump};
  }
  if (address == to_address(heddle_leave_guest)) {
    return {.address = address,
            .flow = Flow::kLeaveGuest,
            .kills = to_state(kRax) | to_state(kR10) | kAllFlags};
  }
  if (const uint64_t loop = find_empty_loop(address)) {
    return {.address = address, .target = loop, .flow = Flow::kEmptyLoop};
  }

  Instruction instruction = decode_instruction(address);
  resolve_constant_target(instruction);
  if (instruction.flow != Flow::kCall || !is_code(instruction.target)) return instruction;
  // Skip a PLT entry, which may start with endbr64.
  constexpr uint32_t kEndBranch = 0xfa1e0ff3;
  const bool has_end_branch = *to_pointer<uint32_t>(instruction.target) == kEndBranch;
  Instruction entry = decode_instruction(instruction.target + (has_end_branch ? 4 : 0));
  resolve_constant_target(entry);
  if (entry.flow == Flow::kJump) instruction.target = entry.target;
  if (const AccessCallback* callback = find_callback(instruction.target)) {
    return make_callback(callback, instruction.next, kCallbackKills | kReturnSlot);
  }
  if (const AccessCallback* callback = may_guess ? guess_range_callback(instruction) : nullptr) {
    instruction = make_callback(callback, instruction.next, kCallbackKills | kReturnSlot);
    instruction.uses |= to_state(kRsi);
    instruction.target = address | kNoGuessFlag;
  }
  return instruction;
}

// Makes a transfer through the read-only GOT a direct one.
void GuestCode::resolve_constant_target(Instruction& instruction) const {
  const bool is_call = instruction.flow == Flow::kIndirectCall;
  if ((!is_call && instruction.flow != Flow::kIndirectJump) ||
      !is_constant(instruction.relative_address)) {
    return;
  }
  instruction.flow = is_call ? Flow::kCall : Flow::kJump;
  instruction.target = *to_pointer<uint64_t>(instruction.relative_address);
}

StateSet GuestCode::find_live_state(uint64_t address, StateSet state) {
  int remaining_count = kMaxLookaheadCount;
  return trace_live_state(address, state, remaining_count);
}

StateSet GuestCode::trace_live_state(uint64_t address, StateSet state, int& remaining_count) {
  StateSet live = 0;
  while (state != 0 && remaining_count-- > 0) {
    const Instruction& instruction = get_instruction(address);
    live |= state & instruction.uses;
    state &= ~(instruction.uses | instruction.kills);
    if (instruction.flow == Flow::kBranch) {
      int branch_count = remaining_count / 2;
      remaining_count -= branch_count;
      live |= trace_live_state(instruction.target, state, branch_count);
      remaining_count += branch_count;
      state &= ~live;
    }
    if (instruction.falls_through()) {
      address = instruction.next;
    } else if (instruction.flow == Flow::kJump || instruction.flow == Flow::kCall) {
      address = instruction.target;
    } else {
      break;
    }
  }
  return live | state;
}

}  // namespace heddle::runtime
