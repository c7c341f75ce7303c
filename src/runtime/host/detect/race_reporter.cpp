#include "runtime/host/detect/race_reporter.h"

#include <algorithm>

#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/sanitizer/accepted_accesses.h"
#include "runtime/guest/state.h"
#include "runtime/host/detect/accepted_code.h"
#include "runtime/host/detect/heap_index.h"
#include "runtime/host/support/word_hash.h"

namespace heddle::runtime {
namespace {

// In a WordAccess, a free whose bytes have been allocated again.
constexpr AccessKind kEarlierFree = AccessKind::kUseAfterFree;

bool is_invalidation(AccessKind kind) {
  return kind == AccessKind::kFree || kind == AccessKind::kRedZone;
}

runtime_api::FindingSite::Role get_site_role(AccessKind kind) {
  using Role = runtime_api::FindingSite::Role;
  if (kind == AccessKind::kFree || kind == kEarlierFree) return Role::kFree;
  return kind == AccessKind::kWrite || kind == AccessKind::kAtomicWrite ? Role::kWrite
                                                                        : Role::kOther;
}

// A schedule with more findings reports each pair of stacks for only one address.
constexpr size_t kMaxRepeatedFindingCount = 256;

// A schedule with more findings reports the races of replaced accesses for only one pair of stacks
// per pair of instructions. The number of all pairs is quadratic, and would reach kMaxFindingCount.
constexpr size_t kMaxReplacedFindingCount = 1024;

// Each access is compared with all replaced accesses of its word.
constexpr size_t kMaxReplacedAccessCount = 256;

bool may_be_global_variable(uint64_t address) {
  return !AddressRange{kAnonymousMappings.begin, kSpareCanonicalAddresses.end}.contains(address);
}

// These operators call the ones that throw, and so add a frame.
bool is_in_nothrow_new(uint64_t code_address) {
  const uint64_t function = find_function_address(code_address);
  return function != 0 &&
         std::ranges::count(guest_configuration.nothrow_new_operators, function) != 0;
}

// check(is_replaced) returns whether it has found a conflict. Without one among the accesses that
// are not replaced, the others have none either.
void check_unreplaced_accesses_first(auto check) {
  if (check(false)) check(true);
}

// Calls visit(address, byte mask) for each watched word that `range` touches.
void for_each_watched_word(AddressRange range, const GranuleSet& watched, auto visit) {
  watched.for_each_part(range, [&](AddressRange part) {
    for (uint64_t begin = part.begin; begin < part.end;) {
      const uint64_t word_address = begin / 8 * 8;
      const uint64_t end = std::min(part.end, word_address + 8);
      visit(word_address, ((1U << (end - begin)) - 1) << (begin - word_address));
      begin = end;
    }
  });
}

}  // namespace

RaceReporter::RaceReporter(UndoLog& undo_log, const HappensBefore& happens_before,
                           const StackTable& stacks, const ProcessTable& processes)
    : undo_log_(undo_log), happens_before_(happens_before), stacks_(stacks), processes_(processes) {
  constexpr uint64_t kStreamSize = 272;
  for (uint64_t address : guest_configuration.standard_streams) {
    ignore_range({address, address + kStreamSize});
  }
}

void RaceReporter::resume_after_rollback() {
  for (; findings_.size() > finding_count_; findings_.pop_back()) {
    reported_keys_.erase(keys_of_findings_.back());
    keys_of_findings_.pop_back();
  }
}

inline RaceReporter::WordHistory& RaceReporter::get_history(uint64_t word_address) {
  const uint64_t word_number = processes_.get_key(word_address) / sizeof(uint64_t);
  return blocks_by_number_[word_number / kWordsPerBlock][word_number % kWordsPerBlock];
}

void RaceReporter::update_accesses(WordHistory& history, uint8_t byte_mask, auto update) {
  const std::span<const WordAccess> accesses = history.get_accesses();
  if (history.size == history.capacity || !undo_log_.is_new_allocation(history.elements)) {
    undo_log_.modify(history).capacity = history.size + history.size / 2 + 2;
    history.elements = undo_log_.allocate<WordAccess>(history.capacity);
  }
  WordAccess* end = history.elements;
  for (const WordAccess& access : accesses) {
    if (end != &access) *end = access;
    if ((end->byte_mask & byte_mask) != 0) update(*end);
    if (end->byte_mask != 0) ++end;
  }
  history.size = end - history.elements;
}

void RaceReporter::copy_invalidations(uint64_t page, ProcessId child) {
  constexpr uint64_t kBlockSize = kWordsPerBlock * sizeof(uint64_t);
  for (uint64_t address = page * kPageSize; address < (page + 1) * kPageSize;
       address += kBlockSize) {
    const HistoryBlock* block =
        blocks_by_number_.find_value(processes_.get_key(address) / kBlockSize);
    for (uint64_t word = 0; block != nullptr && word < kWordsPerBlock; ++word) {
      for (const WordAccess& access : (*block)[word].get_accesses()) {
        if (!is_invalidation(access.kind)) continue;
        WordHistory& copy =
            blocks_by_number_[processes_.get_key(child, address) / kBlockSize][word];
        update_accesses(copy, 0, [](WordAccess& /*earlier*/) {});
        copy.elements[copy.size++] = access;
      }
    }
  }
}

void RaceReporter::ignore_range(AddressRange range) {
  auto* entry = undo_log_.allocate<IgnoredRange>();
  *entry = {range, ignored_ranges_};
  undo_log_.modify(ignored_ranges_) = entry;
}

bool RaceReporter::is_ignored(uint64_t address) const {
  for (const IgnoredRange* entry = ignored_ranges_; entry != nullptr; entry = entry->next) {
    if (entry->range.contains(address)) return true;
  }
  return false;
}

RaceReporter::WordAccess RaceReporter::make_word_access(const Access& access) {
  return {.time = access.time,
          .fenced_write = access.fenced_write,
          .stack_index = access.stack_index,
          .thread = static_cast<uint16_t>(access.thread),
          .kind = access.kind,
          .access_size = access.range.size()};
}

// For these three, the caller must add a finding if the result is true.
bool RaceReporter::is_new_key(uint64_t key) {
  if (findings_.size() == kMaxFindingCount || !reported_keys_.insert(key).second) return false;
  keys_of_findings_.push_back(key);
  ++undo_log_.modify(finding_count_);
  return true;
}

bool RaceReporter::is_new_finding(uint32_t stack_index, uint32_t earlier_stack_index) {
  return is_new_key(
      uint64_t{stacks_.get_group(stack_index)} << 32 |
      (earlier_stack_index == UINT32_MAX ? UINT32_MAX : stacks_.get_group(earlier_stack_index)));
}

bool RaceReporter::is_new_conflict(const WordAccess& current, const WordAccess& earlier,
                                   uint64_t address) {
  // A race of a plain access that is a step is suppressed, so its callers matter little.
  const bool is_step = is_plain_step(current.stack_index);
  const bool is_earlier_step = is_plain_step(earlier.stack_index);
  const bool is_accepted =
      (is_step || is_earlier_step) && findings_.size() >= kMaxRepeatedFindingCount;
  const bool is_replaced = (earlier.replaced_mask >> address % sizeof(uint64_t) & 1) != 0;
  if (is_accepted || (is_replaced && findings_.size() >= kMaxReplacedFindingCount)) {
    return is_new_key(hash_words(std::array<uint64_t, 4>{
        find_access_instruction(current.stack_index), find_access_instruction(earlier.stack_index),
        is_step ? 1U : 0U,
        (is_earlier_step ? 1U : 0U) + (is_invalidation(earlier.kind) ? 2U : 0U)}));
  }
  if (is_new_finding(current.stack_index, earlier.stack_index)) return true;
  // A suppression may name only the global variable of the first finding with these stacks.
  return may_be_global_variable(address) && findings_.size() < kMaxRepeatedFindingCount &&
         is_new_key(
             hash_words(std::array<uint64_t, 4>{stacks_.get_group(current.stack_index),
                                                stacks_.get_group(earlier.stack_index), address}));
}

bool RaceReporter::is_plain_step(uint32_t stack_index) const {
  // At most the frames of a callback or memory function are inside that of the step.
  constexpr size_t kMaxDepth = 4;
  const std::span stack = stacks_.get_stack(stack_index);
  return guest_configuration.has_race_rules &&
         std::ranges::any_of(stack.first(std::min(stack.size(), kMaxDepth)),
                             is_stepped_access_code);
}

uint64_t RaceReporter::find_access_instruction(uint32_t stack_index) const {
  const runtime_api::Stack& stack = stacks_.get_stack(stack_index);
  const auto frame = std::ranges::find_if_not(stack, is_runtime_code);
  return frame != stack.end() ? *frame : 0;
}

void RaceReporter::add_use_after_return(const Access& access, ThreadId owner) {
  report_lifetime_error(make_word_access(access), access.range.begin, owner, " after");
}

void RaceReporter::add_foreign_access(const Access& access, bool is_mapping) {
  if (!is_new_finding(access.stack_index, UINT32_MAX)) return;
  findings_.push_back({.kind = Outcome::kBufferOverflow,
                       .message = is_mapping ? "access to a mapping of another process"
                                             : "access to a heap block of another process",
                       .sites = {describe_access(make_word_access(access), access.range.begin)}});
}

void RaceReporter::add_frame_overflow(const Access& access, uint64_t address) {
  if (!is_new_finding(access.stack_index, UINT32_MAX)) return;
  findings_.push_back({.kind = Outcome::kBufferOverflow,
                       .message = "access past the end of a local variable",
                       .sites = {describe_access(make_word_access(access), address)}});
}

void RaceReporter::add_invalid_index(ThreadId thread, int64_t index, uint64_t length,
                                     uint32_t stack_index) {
  if (!is_new_finding(stack_index, UINT32_MAX)) return;
  findings_.push_back({.kind = Outcome::kBufferOverflow,
                       .message = "index " + std::to_string(index) +
                                  " is outside an array of length " + std::to_string(length),
                       .sites = {{thread, "array access", 0, stacks_.get_stack(stack_index)}}});
}

void RaceReporter::add_single_finding(Outcome kind, std::string message, uint32_t stack_index,
                                      runtime_api::FindingSite site) {
  const std::array<uint64_t, 2> key{stacks_.get_group(stack_index), static_cast<uint64_t>(kind)};
  if (!is_new_key(hash_words(key))) return;
  site.stack = stacks_.get_stack(stack_index);
  findings_.push_back({.kind = kind, .message = std::move(message), .sites = {std::move(site)}});
}

void RaceReporter::add_lifetime_end(ThreadId owner, AddressRange range, const GranuleSet& watched) {
  for_each_watched_word(range, watched, [&](uint64_t word_address, uint8_t byte_mask) {
    const std::span<const WordAccess> accesses = get_history(word_address).get_accesses();
    check_unreplaced_accesses_first([&](bool is_replaced) {
      bool has_conflict = false;
      for (size_t index = 0; index < accesses.size(); ++index) {
        const uint8_t common_bytes = accesses[index].select_bytes(is_replaced) & byte_mask;
        const uint64_t address = word_address + std::countr_zero(common_bytes);
        if (common_bytes != 0 && is_unordered(accesses[index], owner) && !is_ignored(address) &&
            !is_ordered_by_coherence(accesses.subspan(index), owner)) {
          report_lifetime_error(accesses[index], address, owner, " does not happen before");
          has_conflict = true;
        }
      }
      return has_conflict;
    });
  });
}

bool RaceReporter::is_ordered_by_coherence(std::span<const WordAccess> accesses,
                                           ThreadId thread) const {
  const WordAccess& first = accesses.front();
  if (!is_atomic_access(first.kind)) return false;
  bool is_written = false;
  for (const WordAccess& access : accesses) {
    if (!is_atomic_access(access.kind) || (access.byte_mask & first.byte_mask) == 0) continue;
    if (is_written && !is_unordered(access, thread)) return true;
    is_written |= access.thread == first.thread && access.kind == AccessKind::kAtomicWrite;
  }
  return false;
}

void RaceReporter::report_lifetime_error(const WordAccess& access, uint64_t address, ThreadId owner,
                                         const char* relation) {
  if (!is_new_finding(access.stack_index, UINT32_MAX)) return;
  const runtime_api::FindingSite site = describe_access(access, address);
  findings_.push_back({.kind = Outcome::kUseAfterFree,
                       .message = "use after return: " + site.description +
                                  " of a local or thread-local variable of thread " +
                                  std::to_string(owner) + relation + " the end of its lifetime",
                       .sites = {site}});
}

void RaceReporter::add_access(const Access& access, const GranuleSet& watched) {
  WordAccess current = make_word_access(access);
  // The system libraries order their own blocks by atomics that are not instrumented. The program's
  // allocations may have one such frame: operator new.
  const bool is_allocation = access.kind == AccessKind::kAllocate;
  const bool is_checked = (!is_allocation && access.kind != AccessKind::kFree) ||
                          !is_called_by_system_library(current.stack_index, is_allocation ? 2 : 1);
  // The program only reads such blocks. One that it writes, such as a pmr arena, is its own.
  const auto check_program_writes = [&](uint64_t word_address, const WordHistory& history) {
    for (const WordAccess& earlier : history.get_accesses()) {
      const uint8_t common_bytes = earlier.byte_mask & current.byte_mask;
      const uint64_t address = word_address + std::countr_zero(common_bytes);
      if (common_bytes != 0 && earlier.kind == AccessKind::kWrite &&
          is_unordered(earlier, current.thread) && !is_ignored(address) &&
          !is_called_by_system_library(earlier.stack_index, 1)) {
        report_conflict(current, earlier, address);
      }
    }
  };
  for_each_watched_word(access.range, watched, [&](uint64_t word_address, uint8_t byte_mask) {
    current.byte_mask = byte_mask;
    WordHistory& history = get_history(word_address);
    if (is_allocation) return record_allocation(history, current, is_checked);
    if (access.ignores_races) return check_validity(word_address, history, current);
    if (!is_checked) {
      check_program_writes(word_address, history);
    } else if (access.kind != AccessKind::kRedZone) {
      check_word(word_address, history, current);
    }
    record_word(history, current);
  });
}

inline bool RaceReporter::is_unordered(const WordAccess& earlier, ThreadId thread) const {
  return !happens_before_.is_ordered(earlier.thread, earlier.time, thread) &&
         !happens_before_.has_observed(thread, earlier.fenced_write);
}

void RaceReporter::check_validity(uint64_t word_address, const WordHistory& history,
                                  const WordAccess& current) {
  for (const WordAccess& earlier : history.get_accesses()) {
    const uint8_t common_bytes = earlier.byte_mask & current.byte_mask;
    if (common_bytes != 0 && is_invalidation(earlier.kind)) {
      report_conflict(current, earlier, word_address + std::countr_zero(common_bytes));
    }
  }
}

inline void RaceReporter::check_word(uint64_t word_address, const WordHistory& history,
                                     const WordAccess& current) {
  check_unreplaced_accesses_first([&](bool is_replaced) {
    bool has_conflict = false;
    for (const WordAccess& earlier : history.get_accesses()) {
      const uint8_t common_bytes = earlier.select_bytes(is_replaced) & current.byte_mask;
      // The race with the preceding free is the same bug.
      if (common_bytes == 0 || (has_conflict && earlier.kind == AccessKind::kAllocate)) continue;
      const bool is_race =
          are_conflicting(earlier.kind, current.kind) && is_unordered(earlier, current.thread);
      const uint64_t address = word_address + std::countr_zero(common_bytes);
      if (is_invalidation(earlier.kind) || (is_race && !is_ignored(address))) {
        report_conflict(current, earlier, address);
        has_conflict = true;
      }
    }
    return has_conflict;
  });
}

void RaceReporter::report_conflict(const WordAccess& current, const WordAccess& earlier,
                                   uint64_t address) {
  if (!is_new_conflict(current, earlier, address)) return;
  runtime_api::RawFinding finding{
      .kind = Outcome::kDataRace,
      .message = "data race",
      .sites = {describe_access(current, address), describe_access(earlier, address)}};
  if (earlier.kind == AccessKind::kRedZone) {
    finding.kind = Outcome::kBufferOverflow;
    finding.message = "access outside a heap block";
    if (!is_heap_address(address)) {
      finding.message = "access past the end of a global variable";
      finding.sites.pop_back();
    }
  } else if (earlier.kind == AccessKind::kFree) {
    finding.kind = Outcome::kUseAfterFree;
    finding.message = "use after free";
  }
  if (current.kind == AccessKind::kUseAfterFree) finding.message = "double free";
  findings_.push_back(std::move(finding));
}

// A later access races with the allocation unless that happens before it. If it uses a pointer to
// the previous block, it may also race with the free.
void RaceReporter::record_allocation(WordHistory& history, const WordAccess& allocation,
                                     bool is_checked) {
  update_accesses(history, UINT8_MAX, [&](WordAccess& earlier) {
    if (is_checked && earlier.kind == AccessKind::kFree) {
      earlier.kind = kEarlierFree;
    } else {
      earlier.byte_mask &= ~allocation.byte_mask;
    }
  });
  if (is_checked) history.elements[history.size++] = allocation;
}

inline void RaceReporter::record_word(WordHistory& history, const WordAccess& current) {
  if (current.kind == AccessKind::kUseAfterFree) return;
  uint8_t byte_mask = current.byte_mask;
  const bool keeps_replaced_accesses =
      guest_configuration.has_race_rules && history.size < kMaxReplacedAccessCount;
  update_accesses(history, byte_mask, [&](WordAccess& earlier) {
    if (is_invalidation(earlier.kind) && !is_invalidation(current.kind)) {
      byte_mask &= ~earlier.byte_mask;
    } else if (is_invalidation(current.kind)) {
      earlier.byte_mask &= ~byte_mask;
    } else if ((current.kind == earlier.kind || current.kind == AccessKind::kWrite) &&
               happens_before_.is_ordered(earlier.thread, earlier.time, current.thread)) {
      // As in ThreadSanitizer, a rule for a block's initialization covers its allocation too.
      if (keeps_replaced_accesses && earlier.kind <= AccessKind::kAtomicWrite &&
          !is_plain_step(earlier.stack_index) &&
          stacks_.get_group(earlier.stack_index) != stacks_.get_group(current.stack_index)) {
        earlier.replaced_mask |= byte_mask;
      } else {
        earlier.byte_mask &= ~byte_mask;
      }
    }
  });
  if (byte_mask != 0) (history.elements[history.size++] = current).byte_mask = byte_mask;
}

runtime_api::FindingSite RaceReporter::describe_access(const WordAccess& access,
                                                       uint64_t address) const {
  static constexpr std::array kNames = {"read", "write", "atomic read", "atomic write"};
  const auto kind = static_cast<size_t>(access.kind);
  std::string description =
      access.kind == AccessKind::kRedZone ? "allocation of an adjacent block" : "free";
  if (access.kind == AccessKind::kAllocate) description = "allocation";
  if (kind < kNames.size()) {
    description = std::string(kNames[kind]) + " of " + format_byte_count(access.access_size);
  }
  // The kernel model checks no bytes of its own except the one that stands for each descriptor.
  if (kKernelArenas.get_range().contains(address)) {
    description =
        access.kind == AccessKind::kWrite ? "close of a descriptor" : "use of a descriptor";
  }
  runtime_api::Stack stack = stacks_.get_stack(access.stack_index);
  std::erase_if(stack, is_stepped_access_code);
  return {access.thread,
          description,
          address,
          std::move(stack),
          is_atomic_access(access.kind) || is_plain_step(access.stack_index),
          is_unsanitized_code(find_access_instruction(access.stack_index)),
          get_site_role(access.kind)};
}

bool RaceReporter::is_called_by_system_library(uint32_t stack_index, int frame_count) const {
  for (uint64_t address : stacks_.get_stack(stack_index)) {
    if (is_runtime_code(address)) continue;
    if (!is_in_system_library(address)) return false;
    if (is_in_nothrow_new(address)) continue;
    if (--frame_count == 0) return true;
  }
  return false;
}

}  // namespace heddle::runtime
