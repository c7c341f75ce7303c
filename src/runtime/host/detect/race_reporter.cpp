#include "runtime/host/detect/race_reporter.h"

#include <algorithm>

#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/state.h"

extern "C" const char __ehdr_start[], __etext[];  // The bounds of the runtime's code.

namespace heddle::runtime {
namespace {

// In a WordAccess, a free whose bytes have been allocated again.
constexpr AccessKind kEarlierFree = AccessKind::kUseAfterFree;

bool is_atomic_access(AccessKind kind) {
  return kind == AccessKind::kAtomicRead || kind == AccessKind::kAtomicWrite;
}

bool is_invalidation(AccessKind kind) {
  return kind == AccessKind::kFree || kind == AccessKind::kRedZone;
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
                           const StackTable& stacks)
    : undo_log_(undo_log), happens_before_(happens_before), stacks_(stacks) {
  constexpr uint64_t kStreamSize = 272;
  for (uint64_t address : guest_configuration.standard_streams) {
    ignore_range({address, address + kStreamSize});
  }
}

void RaceReporter::resume_after_rollback() {
  for (; word_changes_.size() > word_change_count_; word_changes_.pop_back()) {
    const auto first_saved = saved_accesses_.end() - word_changes_.back().access_count;
    word_changes_.back().accesses->assign(first_saved, saved_accesses_.end());
    saved_accesses_.erase(first_saved, saved_accesses_.end());
  }
  for (; findings_.size() > finding_count_; findings_.pop_back()) {
    reported_stack_pairs_.erase(stack_pairs_of_findings_.back());
    stack_pairs_of_findings_.pop_back();
  }
}

std::vector<RaceReporter::WordAccess>& RaceReporter::modify_word(uint64_t word_address) {
  std::vector<WordAccess>& accesses = words_[word_address];
  if (undo_log_.is_logging()) {
    word_changes_.push_back({&accesses, std::ssize(accesses)});
    saved_accesses_.insert(saved_accesses_.end(), accesses.begin(), accesses.end());
    ++undo_log_.modify(word_change_count_);
  }
  return accesses;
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
  return {access.thread, access.time, access.fenced_write, access.stack_index,
          access.kind,   0,           access.range.size()};
}

// The caller must add a finding if the result is true.
bool RaceReporter::is_new_finding(uint32_t stack_index, uint32_t earlier_stack_index) {
  if (findings_.size() == kMaxFindingCount) return false;
  const auto [stack_pair, is_new] = reported_stack_pairs_.insert(
      {stacks_.get_group(stack_index),
       earlier_stack_index == UINT32_MAX ? UINT32_MAX : stacks_.get_group(earlier_stack_index)});
  if (!is_new) return false;
  stack_pairs_of_findings_.push_back(stack_pair);
  ++undo_log_.modify(finding_count_);
  return true;
}

void RaceReporter::add_use_after_return(const Access& access, ThreadId owner) {
  report_lifetime_error(make_word_access(access), access.range.begin, owner, " after");
}

void RaceReporter::add_lifetime_end(ThreadId owner, AddressRange range, const GranuleSet& watched) {
  for_each_watched_word(range, watched, [&](uint64_t word_address, uint8_t byte_mask) {
    const std::span<const WordAccess> accesses = words_[word_address];
    for (size_t index = 0; index < accesses.size(); ++index) {
      const uint8_t common_bytes = accesses[index].byte_mask & byte_mask;
      const uint64_t address = word_address + std::countr_zero(common_bytes);
      if (common_bytes != 0 && is_unordered(accesses[index], owner) && !is_ignored(address) &&
          !is_ordered_by_coherence(accesses.subspan(index), owner)) {
        report_lifetime_error(accesses[index], address, owner, " does not happen before");
      }
    }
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
  for_each_watched_word(access.range, watched, [&](uint64_t word_address, uint8_t byte_mask) {
    current.byte_mask = byte_mask;
    if (is_allocation) return record_allocation(word_address, current, is_checked);
    if (is_checked && access.kind != AccessKind::kRedZone) check_word(word_address, current);
    record_word(word_address, current);
  });
}

bool RaceReporter::is_unordered(const WordAccess& earlier, ThreadId thread) const {
  return !happens_before_.is_ordered(earlier.thread, earlier.time, thread) &&
         !happens_before_.has_observed(thread, earlier.fenced_write);
}

void RaceReporter::check_word(uint64_t word_address, const WordAccess& current) {
  bool has_conflict = false;
  for (const WordAccess& earlier : words_[word_address]) {
    // The race with the preceding free is the same bug.
    if (has_conflict && earlier.kind == AccessKind::kAllocate) continue;
    const uint8_t common_bytes = earlier.byte_mask & current.byte_mask;
    const bool is_race =
        are_conflicting(earlier.kind, current.kind) && is_unordered(earlier, current.thread);
    const uint64_t address = word_address + std::countr_zero(common_bytes);
    if (common_bytes != 0 && (is_invalidation(earlier.kind) || (is_race && !is_ignored(address)))) {
      report_conflict(current, earlier, address);
      has_conflict = true;
    }
  }
}

void RaceReporter::report_conflict(const WordAccess& current, const WordAccess& earlier,
                                   uint64_t address) {
  if (!is_new_finding(current.stack_index, earlier.stack_index)) return;
  runtime_api::RawFinding finding{
      .kind = Outcome::kDataRace,
      .message = "data race",
      .sites = {describe_access(current, address), describe_access(earlier, address)}};
  if (earlier.kind == AccessKind::kRedZone) {
    finding.kind = Outcome::kBufferOverflow;
    finding.message = "access outside a heap block";
  } else if (earlier.kind == AccessKind::kFree) {
    finding.kind = Outcome::kUseAfterFree;
    finding.message = "use after free";
  }
  if (current.kind == AccessKind::kUseAfterFree) finding.message = "double free";
  findings_.push_back(std::move(finding));
}

// A later access races with the allocation unless that happens before it. If it uses a pointer to
// the previous block, it may also race with the free.
void RaceReporter::record_allocation(uint64_t word_address, const WordAccess& allocation,
                                     bool is_checked) {
  std::vector<WordAccess>& accesses = modify_word(word_address);
  for (WordAccess& earlier : accesses) {
    if (is_checked && earlier.kind == AccessKind::kFree) {
      earlier.kind = kEarlierFree;
    } else {
      earlier.byte_mask &= ~allocation.byte_mask;
    }
  }
  if (is_checked) accesses.push_back(allocation);
  std::erase_if(accesses, [](const WordAccess& earlier) { return earlier.byte_mask == 0; });
}

void RaceReporter::record_word(uint64_t word_address, WordAccess current) {
  if (current.kind == AccessKind::kUseAfterFree) return;
  std::vector<WordAccess>& accesses = modify_word(word_address);
  for (WordAccess& earlier : accesses) {
    if (is_invalidation(earlier.kind) && !is_invalidation(current.kind)) {
      current.byte_mask &= ~earlier.byte_mask;
    } else if (is_invalidation(current.kind) ||
               ((current.kind == earlier.kind || current.kind == AccessKind::kWrite) &&
                happens_before_.is_ordered(earlier.thread, earlier.time, current.thread))) {
      earlier.byte_mask &= ~current.byte_mask;
    }
  }
  accesses.push_back(current);
  std::erase_if(accesses, [](const WordAccess& access) { return access.byte_mask == 0; });
}

runtime_api::FindingSite RaceReporter::describe_access(const WordAccess& access,
                                                       uint64_t address) const {
  static constexpr std::array kNames = {"read", "write", "atomic read", "atomic write"};
  const auto kind = static_cast<size_t>(access.kind);
  std::string description = access.kind == AccessKind::kRedZone ? "allocation of an adjacent block"
                                                                : runtime_api::kFreeDescription;
  if (access.kind == AccessKind::kAllocate) description = "allocation";
  if (kind < kNames.size()) {
    description = std::string(kNames[kind]) + " of " + std::to_string(access.access_size) +
                  (access.access_size == 1 ? " byte" : " bytes");
  }
  // The kernel model checks no bytes of its own except the one that stands for each descriptor.
  if (kKernelArenas.get_range().contains(address)) {
    description =
        access.kind == AccessKind::kWrite ? "close of a descriptor" : "use of a descriptor";
  }
  return {access.thread, description, address, stacks_.get_stack(access.stack_index)};
}

bool RaceReporter::is_called_by_system_library(uint32_t stack_index, int frame_count) const {
  const AddressRange runtime_code{to_address(__ehdr_start), to_address(__etext)};
  for (uint64_t address : stacks_.get_stack(stack_index)) {
    if (runtime_code.contains(address)) continue;
    if (!is_in_system_library(address)) return false;
    if (--frame_count == 0) return true;
  }
  return false;
}

}  // namespace heddle::runtime
