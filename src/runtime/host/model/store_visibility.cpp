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
  return {thread, fence->fenced_accesses, fence->number,
          fence == &kNoFence ? step_count : std::max(step_count, reordered_step_count_)};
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
  const Store& original = store.get_original();
  if (is_covered(store.thread, store.time) || original.sequenced_fence_count < view.fence_count ||
      store.step < view.step_count) {
    return true;
  }
  for (const Store::Read* read = original.reads.list; read != nullptr; read = read->next) {
    if (is_covered(read->thread, read->time)) return true;
  }
  return false;
}

void StoreVisibility::record_read(ThreadId thread, Store& source, int order) {
  if (source.older == nullptr) return;
  Store& store = source.get_original();
  if (store.thread == thread) {
    if (order == __ATOMIC_SEQ_CST) record_forwarded_read(store);
    return;
  }
  ThreadState& reader = threads_[thread];
  raise_position(is_acquire_order(order) ? reader.min_position : reader.pending_position,
                 store.min_position);
  if (order == __ATOMIC_SEQ_CST) {
    mark_sequenced(store);
    raise_position(reader.read_only_position, uint64_t{store.step} + 1);
  }
  if (store.step >= reader.x86_step_count) record_x86_barrier(thread, store.step);
  if (is_known(store, thread)) return;
  raise_position(reader.unsynchronized_step, store.step);
  auto* read = undo_log_.allocate<Store::Read>();
  *read = {thread, happens_before_.get_time(thread), store.reads.list};
  undo_log_.modify(store.reads).list = read;
  if (thread < 64) store.reads.thread_mask |= uint64_t{1} << thread;
}

// A seq_cst load may read its thread's own store from the store buffer. Processors do that, and
// RC11 allows it, although the wording of C++20 does not.
void StoreVisibility::record_forwarded_read(Store& store) {
  if (store.is_pending || store.sequenced_fence_count != Store::kNotSequenced) return;
  undo_log_.modify(store);
  add_pending_store(threads_[store.thread].forwarded_stores, store);
}

void StoreVisibility::record_write(Store& store, int order) {
  ThreadState& writer = threads_[store.thread];
  raise_position(writer.read_only_position, uint64_t{store.step} + 1);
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

uint32_t StoreVisibility::order_write(ThreadId thread, const StoreHistory& history, int order,
                                      bool is_read_modify_write, uint32_t step) {
  ThreadState& writer = threads_[thread];
  const Store* older = history.newest;
  const uint64_t read_position = history.load_position;
  const uint64_t position =
      std::max<uint64_t>(read_position, older != nullptr ? older->min_position : 0);
  const bool follows_other_thread = older != nullptr && older->thread != thread;
  const bool is_ordered = is_read_modify_write || order == __ATOMIC_SEQ_CST;
  raise_position(is_ordered ? writer.min_position : writer.pending_position,
                 follows_other_thread ? position : read_position);
  if (is_read_modify_write && follows_other_thread && !is_known(*older, thread)) {
    raise_position(writer.unsynchronized_step, older->step);
  }
  return is_release_order(order) ? step + 1 : std::max(position, writer.release_position);
}

void StoreVisibility::order_fence(ThreadId thread, int order, uint32_t step) {
  ThreadState& state = threads_[thread];
  if (is_acquire_order(order)) raise_position(state.min_position, state.pending_position);
  if (is_release_order(order)) raise_position(state.release_position, uint64_t{step} + 1);
}

void StoreVisibility::record_seq_cst_load(ThreadId thread, StoreHistory& history, uint32_t step) {
  raise_position(history.load_position, uint64_t{step} + 1);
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
  record_x86_barrier(thread, step);
  ThreadState& state = threads_[thread];
  const bool is_deferred = state.passing_load_step == step;
  if (is_deferred && state.deferred_fence != nullptr) {
    return happens_before_.release_clock(thread, state.deferred_fence->fenced_accesses);
  }
  order_deferred_fences(thread, step);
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
  if (!is_deferred) return append_to_total_order(thread, *fence, step);
  undo_log_.modify(state.deferred_fence) = fence;
  ++undo_log_.modify(deferred_fence_count_);
}

void StoreVisibility::order_fences_before(ThreadId thread, uint32_t step) {
  for (ThreadId other : fencing_threads_) {
    Fence*& fence = threads_[other].deferred_fence;
    if (fence == nullptr || !happens_before_.is_ordered(other, fence->time, thread)) continue;
    append_to_total_order(other, *fence, step);
    if (other != thread) order_after_step(thread, step);
    undo_log_.modify(fence) = nullptr;
    --undo_log_.modify(deferred_fence_count_);
  }
}

void StoreVisibility::append_to_total_order(ThreadId thread, Fence& fence, uint32_t step) {
  raise_position(fence_position_, uint64_t{step} + 1);
  raise_position(threads_[thread].read_only_position, uint64_t{step} + 1);
  undo_log_.modify(fence.number) = last_fence_->number + 1;
  happens_before_.merge_clock(fence.fenced_accesses, last_fence_->fenced_accesses);
  undo_log_.modify(last_fence_) = undo_log_.modify(threads_[thread].last_fence) = &fence;
}

}  // namespace heddle::runtime
