#include "runtime/host/machine/prediction/response_table.h"

#include "runtime/host/detect/stack_lifetime.h"
#include "runtime/host/model/fused_steps.h"

namespace heddle::runtime {
namespace {

template <typename Type>
void add_struct(SequenceHash& hash, const Type& value) {
  static_assert(std::has_unique_object_representations_v<Type>);
  for (uint64_t word : std::bit_cast<std::array<uint64_t, sizeof value / 8>>(value)) {
    hash.add_word(word);
  }
}

ContentHash hash_result(const SegmentResult& result) {
  // The binding fails to compile if a new member is missing here.
  const auto& [context, request, accesses, has_shared_write, is_divisible, has_few_accesses,
               memoized_accesses, watched_accesses, heap_activity, access_count, access_hash,
               fused_steps, arrival] = result;
  SequenceHash hash;
  add_struct(hash, context);
  add_struct(hash, request);
  add_struct(hash, heap_activity);
  hash.add_word(access_count);
  hash.add_word(access_hash);
  hash.add_word(accesses.size() * 8 + (has_few_accesses ? 4 : 0) + (is_divisible ? 2 : 0) +
                (has_shared_write ? 1 : 0));
  if (fused_steps != nullptr) hash.add_hash(hash_content(fused_steps, sizeof *fused_steps));
  for (const PageAccess& access : accesses) hash.add_hash(hash_access(access));
  for (const auto& [kind, stack_index, range] : watched_accesses) {
    hash.add_word(uint64_t{stack_index} << 8 | static_cast<uint8_t>(kind));
    add_struct(hash, range);
  }
  return hash.get_value();
}

}  // namespace

Response& ResponseTable::find_or_add_response(Response* previous, uint64_t key) {
  if (Response* response = find_response(previous, key)) return *response;
  const bool is_first = previous != nullptr && previous->first_successor == nullptr;
  return *((is_first ? previous->first_successor : other_successors_[key]) =
               &arena_.store_object(Response{key}));
}

const SegmentSummary& ResponseTable::summarize_segment(ThreadId thread,
                                                       const SegmentResult& result) {
  stack_accesses_.clear();
  for (const PageAccess& access : result.accesses) {
    if (find_other_owner(thread, access.page * kPageSize)) stack_accesses_.push_back(access);
  }
  SegmentSummary summary{result};
  summary.result.accesses = stack_accesses_;
  summary.result.memoized_accesses = nullptr;
  summary.hash = hash_result(summary.result);
  const SegmentSummary*& stored = summaries_[summary.hash.low];
  if (stored != nullptr && stored->hash == summary.hash) return *stored;

  uint64_t*& last_written_value = last_written_values_[result.request.object];
  if (last_written_value == nullptr) last_written_value = &arena_.store_object(uint64_t{0});
  summary.last_written_value = last_written_value;
  SegmentSummary& copy = arena_.store_object(summary);
  const std::span<PageAccess> accesses = arena_.store_array(summary.result.accesses);
  for (PageAccess& access : accesses) {
    ByteSet& bytes = access.bytes;
    if (bytes.masks == nullptr) continue;
    bytes.masks = arena_.store_array(std::span(bytes.masks, bytes.count_masks())).data();
  }
  copy.result.accesses = accesses;
  if (!accesses.empty()) {
    SegmentAccesses& stack_accesses = arena_.create_object<SegmentAccesses>();
    stack_accesses.individual = accesses;
    stack_accesses.summarize_stack_accesses(thread);
    copy.result.memoized_accesses = &stack_accesses;
  }
  copy.result.watched_accesses = arena_.store_array(result.watched_accesses);
  if (result.fused_steps != nullptr) {
    copy.result.fused_steps = &arena_.store_object(*result.fused_steps);
  }
  return *(stored = &copy);
}

uint64_t ResponseTable::get_size_bytes() const {
  constexpr uint64_t kBucketSize = 24;
  return kBucketSize * (other_successors_.bucket_count() + summaries_.bucket_count() +
                        last_written_values_.bucket_count());
}

void ResponseTable::clear() {
  other_successors_ = decltype(other_successors_)();
  last_written_values_ = decltype(last_written_values_)();
  summaries_ = decltype(summaries_)();
}

}  // namespace heddle::runtime
