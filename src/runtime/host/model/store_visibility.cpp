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
  if (store.older == nullptr) return;
  if (store.thread == thread) {
    if (order == __ATOMIC_SEQ_CST) note_forwarded_read(store);
    return;
  }
  if (order == __ATOMIC_SEQ_CST) mark_sequenced(store);
  if (store.step >= threads_[thread].x86_step_count) note_x86_barrier(thread, store.step);
  if (is_known(store, thread)) return;
  auto* read = undo_log_.allocate<Store::Read>();
  *read = {thread, happens_before_.get_time(thread), store.reads.list};
  undo_log_.modify(store.reads).list = read;
  if (thread < 64) store.reads.thread_mask |= uint64_t{1} << thread;
}

// A seq_cst load may read its thread's own store from the store buffer. Processors do that, and
// RC11 allows it, although the wording of C++20 does not.
void StoreVisibility::note_forwarded_read(Store& store) {
  if (store.is_pending || store.sequenced_fence_count != Store::kNotSequenced) return;
  undo_log_.modify(store);
  add_pending_store(threads_[store.thread].forwarded_stores, store);
}

void StoreVisibility::note_write(Store& store, int order) {
  ThreadState& writer = threads_[store.thread];
  const uint64_t is_buffered = order != __ATOMIC_SEQ_CST && !store.is_read_modify_write() ? 1 : 0;
  if (writer.has_buffered_store != is_buffered) {
    undo_log_.modify(writer.has_buffered_store) = is_buffered;
  }
  if (is_buffered == 0) mark_pending_stores(writer.forwarded_stores);
  if (order == __ATOMIC_SEQ_CST) {
    store.sequenced_fence_count = last_fence_->number;
  } else if (store.is_read_modify_write()) {
    add_pending_store(writer.updates, store);
  }
}

void StoreVisibility::note_seq_cst_load(ThreadId thread, uint32_t step) {
  ThreadState& state = threads_[thread];
  mark_pending_stores(state.updates);
  if (state.has_buffered_store != 0) undo_log_.modify(state.passing_load_step) = step;
}

void StoreVisibility::add_pending_store(Store*& list, Store& store) {
  store.is_pending = true;
  store.next_pending = list;
  undo_log_.modify(list) = &store;
}

void StoreVisibility::mark_pending_stores(Store*& list) {
  if (list == nullptr) return;
  for (Store* store = list; store != nullptr; store = store->next_pending) mark_sequenced(*store);
  undo_log_.modify(list) = nullptr;
}

void StoreVisibility::mark_sequenced(Store& store) {
  if (store.sequenced_fence_count != Store::kNotSequenced) return;
  undo_log_.modify(store.sequenced_fence_count) = last_fence_->number;
}

void StoreVisibility::add_fence(ThreadId thread, uint32_t step) {
  note_x86_barrier(thread, step);
  ThreadState& state = threads_[thread];
  const bool is_deferred = state.passing_load_step == step;
  if (is_deferred && state.deferred_fence != nullptr) {
    return happens_before_.release_clock(thread, state.deferred_fence->fenced_accesses);
  }
  order_deferred_fences(thread);
  if (state.has_buffered_store != 0) undo_log_.modify(state.has_buffered_store) = 0;
  const Fence* previous = state.last_fence;
  const Fence* jump = previous->jump;
  const bool are_jumps_equal = previous->depth - jump->depth == jump->depth - jump->jump->depth;
  Fence* fence = undo_log_.allocate<Fence>();
  *fence = {.time = happens_before_.get_time(thread),
            .depth = previous->depth + 1,
            .previous = previous,
            .jump = are_jumps_equal ? jump->jump : previous};
  happens_before_.release_clock(thread, fence->fenced_accesses);
  if (!fencing_threads_.contains(thread)) undo_log_.modify(fencing_threads_).insert(thread);
  if (!is_deferred) return append_to_total_order(thread, *fence);
  undo_log_.modify(state.deferred_fence) = fence;
  ++undo_log_.modify(deferred_fence_count_);
}

void StoreVisibility::order_fences_before(ThreadId thread) {
  for (ThreadId other : fencing_threads_) {
    Fence*& fence = threads_[other].deferred_fence;
    if (fence == nullptr || !happens_before_.is_ordered(other, fence->time, thread)) continue;
    append_to_total_order(other, *fence);
    undo_log_.modify(fence) = nullptr;
    --undo_log_.modify(deferred_fence_count_);
  }
}

void StoreVisibility::append_to_total_order(ThreadId thread, Fence& fence) {
  undo_log_.modify(fence.number) = last_fence_->number + 1;
  happens_before_.merge_clock(fence.fenced_accesses, last_fence_->fenced_accesses);
  undo_log_.modify(last_fence_) = undo_log_.modify(threads_[thread].last_fence) = &fence;
}

}  // namespace heddle::runtime
