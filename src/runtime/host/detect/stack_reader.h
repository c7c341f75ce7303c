// Unwinds suspended threads through GuestMemory::evaluate_query, so that a later schedule can reuse
// the results.
#pragma once

#include <tsl/robin_map.h>

#include <memory>

#include "runtime/host/detect/ended_scopes.h"
#include "runtime/host/detect/stack_table.h"

namespace heddle::runtime {

// The frames of a suspended thread, and their variables whose scope has ended.
struct LiveFrames {
  const StackTrace* trace;
  std::vector<AddressRange> ended_variables;
  // Of the innermost frame outside the runtime and the system libraries. The frames below it share
  // no variable with other threads.
  uint64_t program_stack_pointer;
  bool is_truncated;  // These are only the innermost frames of a deep stack.
};

class StackReader {
 public:
  explicit StackReader(GuestMemory& memory);

  // Returns an index of get_table().
  uint32_t find_stack_index(ThreadId thread, const Context& context);
  // Returns null if the trace ends before the end of the thread's stack. Equal results have one
  // address, which stays valid.
  const LiveFrames* find_live_frames(ThreadId thread, const Context& context);
  // Returns whether no live frame is below `frames`, the result of find_live_frames for `context`.
  bool is_dead_below_frames(ThreadId thread, const Context& context, const LiveFrames* frames);
  // Returns the variables and frames that have ended between two results of find_live_frames for
  // one thread. `previous` may be null. The result is valid until the next call.
  std::span<const AddressRange> list_ended_ranges(const LiveFrames* previous,
                                                  const LiveFrames& current);

  // Reads the stack directly. The result is valid until the next call.
  const StackTable::KnownTrace& read_trace(ThreadId thread, const Context& context) {
    return read_trace(table_, thread, context);
  }

  const StackTable& get_table() const { return table_; }

 private:
  const StackTable::KnownTrace& read_trace(StackTable& table, ThreadId thread,
                                           const Context& context);
  const LiveFrames* read_live_frames(ThreadId thread, const Context& context);

  GuestMemory& memory_;
  StackTable table_;
  StackTable deep_table_;  // For the live frames that table_ truncates.
  EndedScopes ended_scopes_{memory_};
  tsl::robin_map<uint64_t, std::unique_ptr<LiveFrames>> frames_by_hash_;
  tsl::robin_map<AddressPair, std::vector<AddressRange>, AddressPairHash> ended_ranges_by_frames_;
};

}  // namespace heddle::runtime
