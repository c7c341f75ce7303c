#include "runtime/host/machine/memo/fusion_runner.h"

#include <algorithm>

#include "runtime/host/machine/native/segment.h"
#include "runtime/host/model/atomic.h"
#include "runtime/host/shadow/range_marks.h"

namespace heddle::runtime {
namespace {

void mark_object(const Request& request, uint8_t marks) {
  const AddressRange range{request.object, request.object + request.header.size};
  if (!try_mark_short_range(range, marks)) mark_range(range, marks);
}

uint64_t read_object(const Request& request) {
  mark_object(request, kTouched | kInput);
  uint64_t state = 0;
  copy_word(&state, to_pointer(request.object), request.header.size);
  return state;
}

void write_object(const Request& request, uint64_t state) {
  mark_object(request, kTouched | kWritten);
  copy_word(to_pointer(request.object), &state, request.header.size);
}

bool has_accesses(const FusionPlan& plan) {
  return std::ranges::any_of(
      plan.get_steps(), [](const LoopStep& step) { return step.accesses != LoopStep::Accesses{}; });
}

// Returns, for each step, the position of the previous step with the same object.
std::array<uint32_t, kMaxFusedPeriod> list_previous_uses(const FusionPlan& plan) {
  std::array<uint32_t, kMaxFusedPeriod> uses{};
  for (uint32_t position = 0; position < plan.period; ++position) {
    uint32_t& use = uses[position] = position;
    do {
      use = (use + plan.period - 1) % plan.period;
    } while (plan.steps[use].site.object != plan.steps[position].site.object);
  }
  return uses;
}

}  // namespace

Word FusionRunner::hash_plan(const FusionPlan& plan) {
  SequenceHash hash;
  const auto add_words = [&](auto... words) { (hash.add_word(words), ...); };
  const auto add_object = [&](const auto& object) {
    for (uint64_t word : std::bit_cast<std::array<uint64_t, sizeof object / 8>>(object))
      hash.add_word(word);
  };
  add_object(plan.first_request);
  add_words(plan.period, plan.max_step_count, plan.checks_frames, plan.compares_stacks);
  for (const auto& [site, effect, accesses] : plan.get_steps()) {
    add_object(site);
    add_words(effect.is_write, effect.is_changed, effect.is_increase, accesses.hash, accesses.count,
              accesses.has_shared_write);
  }
  for (uint64_t state : std::span(plan.object_states).first(plan.period)) hash.add_word(state);
  if (plan.compares_stacks) add_object(plan.arrival_hashes);
  return std::bit_cast<Word>(hash.get_value());
}

SegmentResult FusionRunner::execute_steps(ThreadId thread, const Context& context,
                                          const FusionPlan& plan, FusedSteps& steps) {
  thread_ = thread;
  first_context_ = context;
  plan_ = &plan;
  const auto omit_last_iteration = [&](uint32_t count) {
    return std::max(count / plan.period, 1U) * plan.period - plan.period;
  };
  uint32_t count = plan.max_step_count;
  // A collection clears the marks of the inputs, so these steps run twice.
  if (!plan.has_change && has_accesses(plan)) {
    const uint64_t position = memory_.mark_position();
    count = omit_last_iteration(run_steps(count + plan.period, Collection::kAfterEachStep));
    collect_segment(thread, collector_);
    end_writes(&VersionedMemory::revert_lines);
    memory_.roll_back(position);
  }
  while (true) {
    const uint32_t followed_count = run_steps(count, Collection::kAtEnd);
    const SegmentResult result = collect_segment(thread, collector_);
    if (followed_count == count && (count == 0 || has_planned_accesses(result))) {
      describe_steps(steps);
      return {.context = context_,
              .request = request_,
              .accesses = result.accesses,
              .has_shared_write = result.has_shared_write,
              .access_count = access_count_,
              .fused_steps = &steps};
    }
    count = followed_count == count ? 0 : omit_last_iteration(followed_count);
    end_writes(&VersionedMemory::revert_lines);
  }
}

uint32_t FusionRunner::run_steps(uint32_t max_count, Collection collection) {
  context_ = first_context_;
  request_ = plan_->first_request;
  access_count_ = 0;
  fingerprint_ = {};
  visits_.clear();
  visit_keys_.clear();
  object_states_ = plan_->object_states;
  const auto previous_uses = list_previous_uses(*plan_);
  uint32_t count = 0;
  for (uint32_t position = 0; count < max_count; ++count) {
    const uint64_t state = read_object(request_);
    // The memory model must see a plain write to the object, which ends its store history.
    if (state != object_states_[previous_uses[position]] || !run_step(position, state)) break;
    const LoopStep& step = plan_->steps[position];
    if (++position == plan_->period) position = 0;
    if (!add_visit(position, state)) break;
    if (collection == Collection::kAtEnd) continue;
    const LoopStep::Accesses accesses = summarize_accesses(collect_segment(thread_, collector_));
    end_writes(&VersionedMemory::commit_lines);
    if (accesses != step.accesses) break;
  }
  return count;
}

bool FusionRunner::run_step(uint32_t position, uint64_t state) {
  const LoopStep& step = plan_->steps[position];
  const NewestAtomicResult operation = compute_newest_result(request_, state);
  if (operation.effect != step.effect) return false;
  object_states_[position] = operation.state;
  if (operation.effect.is_changed) write_object(request_, operation.state);
  fingerprint_.append_step(hash_step({.object = request_.object,
                                      .value = operation.reply,
                                      .stored_value = operation.state,
                                      .thread = thread_,
                                      .operation = request_.header.operation,
                                      .memory_order = request_.header.order}));

  run_short_segment(thread_, context_, operation.reply, translator_.get_translation(context_.rip),
                    kMaxFusedAccessCount);
  const ControlBlock& block = get_control_block();
  context_ = block.context;
  request_ = block.request;
  const uint64_t access_count = count_segment_accesses();
  access_count_ += access_count;
  return block.heap_activity.is_empty() && access_count <= kMaxFusedAccessCount &&
         (plan_->has_change || access_count == step.accesses.count);
}

bool FusionRunner::add_visit(uint32_t position, uint64_t previous_state) {
  const LoopStep::Site& site = plan_->steps[position].site;
  if (LoopStep::Site(context_, request_, site.frames) != site ||
      (plan_->checks_frames && stacks_.find_live_frames(thread_, context_) != site.frames)) {
    return false;
  }
  FusedSteps::Visit visit{hash_arrival(context_, request_), 0, previous_state};
  if (plan_->compares_stacks) {
    if (!is_typical_of_spin(request_.header) && visit.hash != plan_->arrival_hashes[position]) {
      return false;
    }
    visit.stack_top_hash = machine_.hash_stack_top(thread_, context_);
  }
  if (!visit_keys_.insert(visit.get_key()).second) return false;
  visits_.push_back(visit);
  return true;
}

void FusionRunner::end_writes(CommitFunction end_commit) {
  for (const PageEffect& effect : collector_.get_effects()) {
    const VersionedMemory::Commit commit =
        memory_.begin_commit(effect.touched, effect.written.lines != 0, false);
    (memory_.*end_commit)(commit, commit.original_bytes != nullptr ? effect.written.lines : 0);
  }
}

bool FusionRunner::has_planned_accesses(const SegmentResult& result) const {
  if (!plan_->has_change) return has_accesses(*plan_) || result.accesses.empty();
  return !result.has_shared_write ||
         std::ranges::any_of(plan_->get_steps(), &LoopStep::Accesses::has_shared_write,
                             &LoopStep::accesses);
}

void FusionRunner::describe_steps(FusedSteps& steps) const {
  steps.step_count = visits_.size();
  steps.fingerprint = fingerprint_;
  const size_t count = steps.get_first_visits().size();
  for (size_t index = 0; index < count; ++index) {
    const FusedSteps::Visit& visit = steps.first_visits[index] = visits_[index];
    for (const uint64_t key : {visit.hash, visit.get_key()}) {
      steps.first_visit_filter.set(key % steps.first_visit_filter.size());
    }
    steps.last_visits[index] = visits_[visits_.size() - count + index];
  }
}

}  // namespace heddle::runtime
