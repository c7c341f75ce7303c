#include "runtime/host/scheduler/leak_check.h"

#include <algorithm>

#include "runtime/guest/kernel/core/held_pointers.h"
#include "runtime/guest/state.h"
#include "runtime/guest/sync/thread_descriptor.h"
#include "runtime/host/scheduler/schedule_state.h"
#include "runtime/host/support/modules.h"
#include "runtime/host/support/program_objects.h"
#include "runtime/host/support/word_hash.h"

extern "C" const uint32_t _thread_db_sizeof_pthread;

namespace heddle::runtime {
namespace {

constexpr size_t kMaxWitnessCountPerKey = 8;
constexpr size_t kMaxWitnessWordCount = 1 << 20;

template <typename Type>
AddressRange get_object_range(const Type& object) {
  return {to_address(&object), to_address(&object + 1)};
}

// The arguments of a pending operation, which may be in no register or frame of its thread. A word
// that is no heap address is 0.
std::array<uint64_t, 5> list_request_pointers(const Request& request) {
  std::array<uint64_t, 5> words{request.object, static_cast<uint64_t>(request.value),
                                static_cast<uint64_t>(request.value >> 64),
                                static_cast<uint64_t>(request.operand),
                                static_cast<uint64_t>(request.operand >> 64)};
  std::ranges::replace_if(words, std::not_fn(is_heap_address), 0);
  return words;
}

// Marks the blocks that calls of `thread` have given to the kernel.
void scan_held_pointers(HeapScan& scan, ThreadId thread) {
  const auto read_field = [&](const auto& field) { return scan.read_witness(to_address(&field)); };
  const PointerRoot* const* link = &get_kernel_thread(thread).last_pointer_root;
  while (!scan.has_reached_all_blocks()) {
    const auto* root = to_pointer<const PointerRoot>(read_field(*link));
    if (root == nullptr) return;
    const uint64_t head_address = read_field(root->queue_head);
    const bool is_consumed =
        head_address != 0 &&
        static_cast<int32_t>(scan.read_witness(head_address) - read_field(root->queue_index)) > 0;
    if (!is_consumed) scan.add_root_range(get_object_range(root->pointer));
    link = &root->previous;
  }
}

}  // namespace

void LeakCheck::find_global_variables() {
  global_variables_.clear();
  for (const auto& objects : {list_standard_library_objects(), list_program_objects()}) {
    for (const ProgramObject& object : objects) {
      std::ranges::copy(object.list_segments(PF_W), std::back_inserter(global_variables_));
    }
  }
  // argv is on the initial stack, which no thread uses.
  char** arguments = guest_process.start.arguments;
  global_variables_.push_back(
      {to_address(arguments), to_address(arguments + guest_process.start.argument_count)});
  // The scan often ends before it gets to a large table.
  std::ranges::stable_sort(global_variables_, {}, &AddressRange::size);
  for (const dl_phdr_info& object : list_loaded_objects()) {
    const std::string_view path = object.dlpi_name;
    for (const Elf64_Phdr& header : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
      if (path.ends_with("/ld.so") && header.p_type == PT_LOAD && (header.p_flags & PF_X) != 0) {
        const uint64_t begin = object.dlpi_addr + header.p_vaddr;
        loader_code_ = {begin, begin + header.p_memsz};
      } else if (path.ends_with("/libc.so.6") && header.p_type == PT_TLS) {
        const uint64_t offset =
            to_address(object.dlpi_tls_data) - to_address(__builtin_thread_pointer());
        libc_tls_offsets_ = {offset, offset + header.p_memsz};
      }
    }
  }
}

void LeakCheck::execute_command(ThreadId thread) {
  if (state_.processes.is_child_selected()) return;
  const Request& request = state_.threads[thread].request;
  const auto command = static_cast<LeakCommand>(request.operand);
  if (command == LeakCommand::kCheck) return check_heap(ThreadSet::kEnd);
  if (command == LeakCommand::kDisable || command == LeakCommand::kEnable) {
    return state_.detector.get_allocation_history().change_disable_depth(
        thread, command == LeakCommand::kDisable ? 1 : -1);
  }
  const AddressRange range{request.object, request.object + static_cast<uint64_t>(request.value)};
  if (command != LeakCommand::kIgnoreBlock && range.size() == 0) return;
  regions_.push_front(state_.undo_log, {range, command == LeakCommand::kRemoveRegion});
  state_.undo_log.modify(regions_hash_) =
      combine_hashes(regions_hash_ + static_cast<uint64_t>(command), hash_words(range));
}

void LeakCheck::check_heap(uint32_t finished_thread) {
  if (!state_.is_detecting) return;
  Machine& machine = state_.sync.machine;
  // An unmapped page keeps its bytes in a memoizing process, so a witness there would still match.
  const uint64_t unreadable_pages_hash =
      machine.evaluate_query(0, [&] { return machine.hash_unreadable_pages(); });
  const uint64_t key = combine_hashes(hash_roots(finished_thread), unreadable_pages_hash);
  std::optional<HeapScan> scan;
  if (machine.evaluate_query(key, [&] { return find_witness(key, finished_thread, scan); }) != 0)
    return;
  // No prediction can have a schedule that reads memory outside a query.
  machine.load_memory({});
  if (machine.is_predicted()) return;
  if (!scan) scan_heap(finished_thread, scan);
  if (!scan->has_reached_all_blocks()) report_leaks(*scan);
}

ThreadSet LeakCheck::list_running_threads(uint32_t finished_thread) const {
  ThreadSet threads = (state_.sync.unfinished_threads & state_.processes.get_threads(0)) -
                      state_.sync.kernel_threads;
  if (finished_thread != ThreadSet::kEnd) threads.erase(finished_thread);
  return threads;
}

// Hashes all that a scan uses apart from guest memory and its protections.
uint64_t LeakCheck::hash_roots(uint32_t finished_thread) const {
  uint64_t hash = hash_words(std::array<uint64_t, 6>{
      static_cast<uint64_t>(state_.progress.live_block_count), regions_hash_, finished_thread,
      hash_words(state_.processes.get_threads(0)), hash_words(state_.sync.unfinished_threads),
      finished_thread != ThreadSet::kEnd ? state_.threads[finished_thread].context.tls_source_thread
                                         : 0U});
  for (ThreadId thread : list_running_threads(finished_thread)) {
    hash = combine_hashes(hash, hash_words(state_.threads[thread].context));
    hash = combine_hashes(hash, hash_words(list_request_pointers(state_.threads[thread].request)));
  }
  return hash;
}

// A word of a stack or a root region may have become unreadable.
bool LeakCheck::matches_memory(const Witness& witness) {
  return std::ranges::all_of(witness, [&](const WitnessWord& word) {
    uint64_t value = 0;
    state_.sync.machine.load_memory({word.address, word.address + sizeof value});
    return heddle_copy_or_fail(&value, to_pointer(word.address), sizeof value) &&
           value == word.value;
  });
}

// `witness` is sorted by address. Nearby words are one input.
void LeakCheck::record_inputs(const Witness& witness) {
  for (size_t first = 0, last = 0; first < witness.size(); first = ++last) {
    while (last + 1 < witness.size() &&
           witness[last + 1].address - witness[last].address <= kLineSize) {
      ++last;
    }
    state_.sync.machine.record_query_input(
        {witness[first].address, witness[last].address + sizeof(uint64_t)});
  }
}

// The query. True proves that there is no leak, and false proves nothing.
bool LeakCheck::find_witness(uint64_t key, uint32_t finished_thread,
                             std::optional<HeapScan>& scan) {
  if (witness_word_count_ > kMaxWitnessWordCount) {
    witnesses_by_key_.clear();
    witness_word_count_ = 0;
  }
  std::vector<Witness>& witnesses = witnesses_by_key_[key];
  auto witness = std::ranges::find_if(
      witnesses, [&](const Witness& candidate) { return matches_memory(candidate); });
  if (witness == witnesses.end()) {
    scan_heap(finished_thread, scan);
    if (!scan->has_reached_all_blocks()) {
      // A schedule that follows this one's tape then scans only if it has the same blocks.
      for (const HeapBlock& block : scan->list_unreached_blocks()) {
        state_.sync.machine.record_query_input(
            {block.descriptor_address, block.descriptor_address + sizeof(uint64_t)});
      }
      ++witness_word_count_;
      return false;
    }
    if (witnesses.size() == kMaxWitnessCountPerKey) {
      witness_word_count_ -= witnesses.back().size();
      witnesses.pop_back();
    }
    witness = witnesses.insert(witnesses.end(), std::move(scan->get_witnesses()));
    witness_word_count_ += witness->size();
    std::ranges::sort(*witness, {}, &WitnessWord::address);
  }
  std::rotate(witnesses.begin(), witness, witness + 1);
  record_inputs(witnesses.front());
  return true;
}

// The roots whose words vary least between schedules come first.
void LeakCheck::scan_heap(uint32_t finished_thread, std::optional<HeapScan>& result) {
  const SyncState& sync = state_.sync;
  if (!state_.undo_log.is_logging()) find_global_variables();
  const ThreadSet& threads = state_.processes.get_threads(0);
  HeapScan& scan = result.emplace(sync.machine, threads, state_.progress.live_block_count);
  for (ThreadId thread : threads) {
    if (thread == 0) continue;
    scan.add_root_range(get_object_range(get_guest_thread(thread).dynamic_thread_vector));
  }
  for (const AddressRange& range : global_variables_) scan.add_root_range(range);
  scan_regions(scan);
  const ThreadSet running_threads = list_running_threads(finished_thread);
  for (ThreadId thread : threads) {
    if (scan.has_reached_all_blocks()) break;
    scan_thread(scan, thread, running_threads.contains(thread));
  }
  for (ThreadId thread : threads) scan_held_pointers(scan, thread);
}

void LeakCheck::scan_thread(HeapScan& scan, ThreadId thread, bool is_stack_live) {
  const GuestThread& guest_thread = get_guest_thread(thread);
  // glibc would free its buffers at the end of a thread, but the runtime's threads keep them.
  const uint64_t descriptor = get_descriptor_address(thread, 0);
  scan.add_root_range({descriptor, descriptor + _thread_db_sizeof_pthread});
  scan.add_root_range({descriptor + libc_tls_offsets_.begin, descriptor + libc_tls_offsets_.end});
  if (!state_.sync.unfinished_threads.contains(thread) && thread != 0) {
    constexpr uint64_t kOffset = offsetof(GuestThread, is_joined);
    static_assert(kOffset < sizeof(uint64_t));
    const bool is_joined = (scan.read_witness(to_address(&guest_thread)) >> 8 * kOffset & 1) != 0;
    if (!is_joined) scan.add_root_range(get_object_range(guest_thread.result));
    return;
  }
  const Context& context = state_.threads[thread].context;
  const ThreadId tls_thread = context.tls_source_thread != 0 ? context.tls_source_thread : thread;
  scan.add_root_range(thread == 0 ? get_main_tls_range() : get_static_tls_range(tls_thread));
  scan.add_root_range(get_object_range(guest_thread.keys));
  if (!is_stack_live) return;
  scan.add_root_range(get_object_range(guest_thread.argument));
  for (const uint64_t value :
       {context.rbx, context.rbp, context.r12, context.r13, context.r14, context.r15}) {
    scan.add_root_pointer(value);
  }
  for (const uint64_t pointer : list_request_pointers(state_.threads[thread].request)) {
    scan.add_root_pointer(pointer);
  }
  scan.add_root_range(context.rsp != get_stack_range(thread).end
                          ? GuestMemory::get_used_stack(thread, context)
                          : AddressRange());
  // A coroutine is running. Where the thread has left its own stack is not known.
  if (const AddressRange stack = get_stack_range(thread);
      !stack.contains(context.rsp) && context.rsp != stack.end) {
    scan.add_root_range({stack.end - kMebibyte, stack.end});
  }
}

void LeakCheck::scan_regions(HeapScan& scan) {
  std::vector<AddressRange> removals;
  for (const auto& [range, is_removal] : regions_) {
    if (is_removal) {
      removals.push_back(range);
    } else if (const auto removal = std::ranges::find(removals, range); removal != removals.end()) {
      removals.erase(removal);
    } else {
      range.size() == 0 ? scan.add_root_pointer(range.begin) : scan.add_root_range(range);
    }
  }
}

// A large block that is new before the first thread creation has an allocation only of its red
// zone.
const GranuleAllocation* LeakCheck::find_allocation(const HeapBlock& block) {
  const GranuleAllocation* allocation = state_.detector.find_allocation(block.bytes.begin);
  const bool is_large = to_pointer<BlockDescriptor>(block.descriptor_address)->is_large();
  if (!is_large || (allocation != nullptr && allocation->is_known)) return allocation;
  const GranuleAllocation* red_zone =
      state_.detector.find_allocation(block.bytes.begin - kBlockHeaderSize);
  return allocation != nullptr ? red_zone : nullptr;
}

void LeakCheck::report_leaks(HeapScan& scan) {
  const std::vector<HeapBlock> blocks = scan.list_unreached_blocks();
  if (std::ranges::count(blocks, nullptr, std::bind_front(&LeakCheck::find_allocation, this)) != 0)
    return;
  for (const HeapBlock& block : blocks) {
    const GranuleAllocation& allocation = *find_allocation(block);
    const runtime_api::Stack& stack = state_.call_stacks.get_stack(allocation.stack_index);
    const auto caller = std::ranges::find_if_not(stack, is_runtime_code);
    // The loader's own memory, which is not scanned, points to its blocks.
    if (!allocation.is_known || allocation.is_ignored ||
        (caller != stack.end() && loader_code_.contains(*caller))) {
      scan.add_root_pointer(block.bytes.begin);
    }
  }
  for (const HeapBlock& block : scan.select_direct_leaks(blocks)) {
    state_.detector.add_leak(block.bytes, *find_allocation(block));
  }
}

}  // namespace heddle::runtime
