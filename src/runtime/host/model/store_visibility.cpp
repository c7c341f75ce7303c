#include "runtime/host/model/store_visibility.h"

namespace heddle::runtime {

constinit const StoreVisibility::Fence StoreVisibility::kNoFence{};

StoreVisibility::View StoreVisibility::get_view(ThreadId thread, int order,
                                                bool is_x86_instruction) const {
  const uint64_t step_count = is_x86_instruction ? threads_[thread].x86_step_count : 0;
  if (order == __ATOMIC_SEQ_CST) {
    return {thread, last_fence_->fenced_accesses, last_fence_->number + 1, step_count};
  }
  const Fence* fence = find_last_fence_before(thread);
  return {thread, fence->fenced_accesses, fence->number, step_count};
}

const StoreVisibility::Fence* StoreVisibility::find_last_fence_before(ThreadId thread) const {
  const Fence* last = threads_[thread].last_fence;
  if (last == last_fence_) return last;
  for (ThreadId other : fencing_threads_) {
    const uint32_t time = happens_before_.get_clock(thread).get_time(other);
    const Fence* fence = threads_[other].last_fence;
    while (fence->number > last->number && fence->time > time) {
      fence = fence->jump->time > time ? fence->jump : fence->previous;
    }
    if (fence->number > last->number) last = fence;
  }
  return last;
}

bool StoreVisibility::is_visible(const Store& store, const View& view) const {
  const auto is_covered = [&](ThreadId thread, uint32_t time) {
    return happens_before_.is_ordered(thread, time, view.thread) ||
           time <= view.fenced_accesses.get_time(thread);
  };
  if (is_covered(store.thread, store.time) || store.sequenced_fence_count < view.fence_count ||
      store.step < view.step_count) {
    return true;
  }
  for (const Store::Read* read = store.reads.list; read != nullptr; read = read->next) {
    if (is_covered(read->thread, read->time)) return true;
  }
  return false;
}

void StoreVisibility::note_read(ThreadId thread, Store& store, int order) {
  // A thread may read its own store from its store buffer, even by a seq_cst load. Processors do
  // that, and RC11 allows it; the wording of C++20 does not.
  if (store.older == nullptr || store.thread == thread) return;
  if (order == __ATOMIC_SEQ_CST) mark_sequenced(store);
  if (store.step >= threads_[thread].x86_step_count) note_x86_barrier(thread, store.step);
  if (is_known(store, thread)) return;
  auto* read = undo_log_.allocate<Store::Read>();
  *read = {thread, happens_before_.get_time(thread), store.reads.list};
  undo_log_.modify(store.reads).list = read;
  if (thread < 64) store.reads.thread_mask |= uint64_t{1} << thread;
}

void StoreVisibility::note_write(Store& store, int order) {
  if (order == __ATOMIC_SEQ_CST) {
    store.sequenced_fence_count = last_fence_->number;
  } else if (store.is_read_modify_write()) {
    store.previous_update = threads_[store.thread].last_update;
    undo_log_.modify(threads_[store.thread].last_update) = &store;
  }
}

void StoreVisibility::note_seq_cst_load(ThreadId thread) {
  Store*& last_update = threads_[thread].last_update;
  if (last_update == nullptr) return;
  for (Store* store = last_update; store != nullptr; store = store->previous_update) {
    mark_sequenced(*store);
  }
  undo_log_.modify(last_update) = nullptr;
}

void StoreVisibility::mark_sequenced(Store& store) {
  if (store.sequenced_fence_count != Store::kNotSequenced) return;
  undo_log_.modify(store.sequenced_fence_count) = last_fence_->number;
}

void StoreVisibility::add_fence(ThreadId thread, uint32_t step) {
  note_x86_barrier(thread, step);
  const Fence* previous = threads_[thread].last_fence;
  const Fence* jump = previous->jump;
  const bool are_jumps_equal = previous->depth - jump->depth == jump->depth - jump->jump->depth;
  Fence* fence = undo_log_.allocate<Fence>();
  *fence = {.fenced_accesses = last_fence_->fenced_accesses,
            .number = last_fence_->number + 1,
            .time = happens_before_.get_time(thread),
            .depth = previous->depth + 1,
            .previous = previous,
            .jump = are_jumps_equal ? jump->jump : previous};
  happens_before_.release_clock(thread, fence->fenced_accesses);
  undo_log_.modify(last_fence_) = undo_log_.modify(threads_[thread].last_fence) = fence;
  if (!fencing_threads_.contains(thread)) undo_log_.modify(fencing_threads_).insert(thread);
}

}  // namespace heddle::runtime
