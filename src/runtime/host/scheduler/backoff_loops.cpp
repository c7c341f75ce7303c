#include "runtime/host/scheduler/backoff_loops.h"

#include "runtime/host/model/fused_steps.h"
#include "runtime/host/support/word_hash.h"

namespace heddle::runtime {
namespace {

// More changes in one iteration are activity, so that StepFusion can fuse the later ones.
constexpr uint32_t kMaxIterationChangeCount = 64;

uint64_t hash_object_state(uint64_t address, Word state) {
  return hash_words(std::array<uint64_t, 4>{address, static_cast<uint64_t>(state),
                                            static_cast<uint64_t>(state >> 64), 0});
}

}  // namespace

void BackoffLoops::begin_iteration(ThreadId thread, const Context& context, const Request& request,
                                   uint32_t step_number) {
  Loop& loop = sync_.undo_log.modify(loops_[thread]);
  const bool is_long = step_number - loop.sleep_step_number >= kSpinWindowSize;
  const uint64_t hash = is_long ? hash_thread_state(thread, context, request) : 0;
  loop = {.state_hash = hash,
          .sleep_step_number = step_number,
          .equal_sleep_count = hash == loop.state_hash ? loop.equal_sleep_count + 1 : 1};
  if (hash == 0) return record_activity();
  sync_.undo_log.modify(threads_).has_member = true;
  threads_.idle.erase(thread);
  threads_.iterating.insert(thread);
}

void BackoffLoops::continue_iteration(const Operation& operation, Word old_state) {
  if (!is_iterating(operation.thread) || is_plain_store(operation.request.header)) {
    return record_activity();
  }
  if (operation.state == old_state) return;
  Loop& loop = sync_.undo_log.modify(loops_[operation.thread]);
  loop.change_hash += hash_object_state(operation.request.object, operation.state) -
                      hash_object_state(operation.request.object, old_state);
  if (++loop.change_count > kMaxIterationChangeCount) record_activity();
}

void BackoffLoops::end_iteration(ThreadId thread, const Context& context, const Request& request) {
  const Loop& loop = loops_[thread];
  if (loop.change_hash != 0 || hash_thread_state(thread, context, request) != loop.state_hash) {
    return record_activity();
  }
  sync_.undo_log.modify(threads_).iterating.erase(thread);
  // The first iteration has no sleep before it.
  if (loop.equal_sleep_count + 1 >= max_loop_iterations_) threads_.idle.insert(thread);
}

ThreadSet BackoffLoops::find_idle_sleepers() {
  // Such a thread has left its loop, or is blocked in it.
  if (!threads_.iterating.empty()) record_activity();
  return threads_.idle;
}

uint64_t BackoffLoops::hash_thread_state(ThreadId thread, const Context& context,
                                         const Request& request) const {
  const AddressRange stack = get_stack_range(thread, context);
  if (!stack.contains(context.rsp)) return 0;
  return (hash_arrival(context, request) + sync_.machine.hash_memory({context.rsp, stack.end})) | 1;
}

}  // namespace heddle::runtime
