// The responses that the machine has given to the scheduler, by a hash of what led to each call.
// They are only guesses until a Witness confirms the whole schedule.
#pragma once

#include <tsl/robin_map.h>

#include "runtime/host/machine/prediction/tracked_words.h"
#include "runtime/host/model/machine.h"
#include "runtime/host/support/arena.h"
#include "runtime/host/support/content_hash.h"

namespace heddle::runtime {

// A SegmentResult without the accesses that only the race filter needs.
struct SegmentSummary {
  SegmentResult result;
  ContentHash hash;
  // A hash of the host's last write to the request's object, which predicts the next read of it.
  uint64_t* last_written_value;
};

// Conflicting accesses that happens-before does not order, such as those of the kernel model, can
// give one key different segments. A response applies only if each of its guards holds. The value
// that fails the first one extends the key.
struct ResponseGuard {
  TrackedWord* word;
  uint64_t bit_mask;
  uint64_t value;
  ResponseGuard* next;
};

struct Response {
  uint64_t key;
  Response* first_successor;  // Of the same thread. It is in no hash table.
  union {
    std::array<uint64_t, 2> value;  // Of a word or a query.
    struct {
      SegmentOutline* outline;
      ResponseGuard* guards;
    } segment;
  };
};

class ResponseTable {
 public:
  explicit ResponseTable(Arena& arena) : arena_(arena) {}

  // `previous` is the thread's last response, or null. Returns null if the call is unknown.
  Response* find_response(const Response* previous, uint64_t key) const {
    if (previous != nullptr) [[likely]] {
      Response* successor = previous->first_successor;
      if (successor == nullptr || successor->key == key) [[likely]] {
        return successor;
      }
    }
    const auto entry = other_successors_.find(key);
    return entry != other_successors_.end() ? entry->second : nullptr;
  }
  Response& find_or_add_response(Response* previous, uint64_t key);

  const SegmentSummary& summarize_segment(ThreadId thread, const SegmentResult& result);

  // Without the arena.
  uint64_t get_size_bytes() const;
  void clear();

 private:
  Arena& arena_;
  tsl::robin_map<uint64_t, Response*> other_successors_;
  tsl::robin_map<uint64_t, const SegmentSummary*> summaries_;
  tsl::robin_map<uint64_t, uint64_t*, AddressHash> last_written_values_;
  std::vector<PageAccess> stack_accesses_;
};

}  // namespace heddle::runtime
