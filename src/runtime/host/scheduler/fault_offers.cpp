#include "runtime/host/scheduler/fault_offers.h"

#include <algorithm>

#include "runtime/guest/sanitizer/accepted_accesses.h"
#include "runtime/host/support/framework_code.h"
#include "runtime/host/support/program_objects.h"

namespace heddle::runtime {
namespace {

// With the addresses of this process. Null if there is none.
std::vector<uint64_t>* fault_free_boundaries = nullptr;

}  // namespace

void set_fault_free_code(std::span<const runtime_api::CodeRanges> modules) {
  if (modules.empty()) return;
  fault_free_boundaries = new std::vector<uint64_t>;
  for (const ProgramObject& object : list_program_objects()) {
    const std::string_view path = object.path;
    const auto code = std::ranges::find(modules, path.substr(path.rfind('/') + 1),
                                        &runtime_api::CodeRanges::library_name);
    if (code == modules.end()) continue;
    for (const uint64_t boundary : code->boundaries) {
      fault_free_boundaries->push_back(object.load_bias + boundary);
    }
  }
  std::ranges::sort(*fault_free_boundaries);
}

std::optional<Word> FaultOffers::offer_fault(ThreadId thread) {
  const Request& request = state_.threads[thread].request;
  const auto kind = static_cast<ChoiceKind>(request.value);
  const auto count = static_cast<uint32_t>(request.operand);
  DeviationOffers& deviations = state_.sync.deviations;
  if (request.object != 0 && !state_.undo_log.is_logging()) {
    steps_by_change_id_[request.object] = deviations.get_step();
  }
  if (count == 0 || is_exempt(thread, is_crash_kind(kind) && request.object == 0)) return 0;
  std::optional<uint32_t> index;
  if (deviations.can_append_offer(kind, count)) {
    index = deviations.append_offer(kind, count);
  } else if (deviations.can_append_offer(kind, Choice::kIndexLimit)) {
    index = deviations.offer_unbounded(kind, count);
  } else {
    state_.end_schedule(thread, {{.service = Service::kRefuse},
                                 to_address("more than 256 faults of one kind in one step")});
    return std::nullopt;
  }
  if (!index) return 0;
  state_.heap_reuse.resume_step(thread);
  return *index + 1;
}

// A test framework's end offers nothing but the crash at exit, which checks what its cases wrote.
bool FaultOffers::is_exempt(ThreadId thread, bool is_exit) {
  const Context& context = state_.threads[thread].context;
  if (state_.progress.step_count == 0 ||
      (!is_exit && state_.framework_phases.is_framework_call(thread, context))) {
    return true;
  }
  if (fault_free_boundaries == nullptr && !has_framework_code()) return false;
  const uint32_t index = state_.stacks.find_stack_index(thread, context);
  if (index >= are_stacks_suppressed_.size()) are_stacks_suppressed_.resize(index + 1);
  std::optional<bool>& is_suppressed = are_stacks_suppressed_[index];
  if (!is_suppressed) {
    const runtime_api::Stack& stack = state_.call_stacks.get_stack(index);
    is_suppressed = is_capturing_output(stack) || std::ranges::any_of(stack, [](uint64_t address) {
                      return fault_free_boundaries != nullptr &&
                             is_within_boundaries(*fault_free_boundaries, address);
                    });
  }
  return *is_suppressed;
}

runtime_api::CrashState FaultOffers::read_crash_state(const Request& request) const {
  constexpr uint64_t kMaxCachedImageBytes = 16 * kMebibyte;
  constexpr uint64_t kEntryBytes = 128;
  const auto crash_count = static_cast<uint32_t>(request.operand >> 64);
  if (const auto entry = images_by_hash_.find(request.value); entry != images_by_hash_.end()) {
    return {crash_count, entry->second};
  }
  const AddressRange image{request.object, request.object + static_cast<uint64_t>(request.operand)};
  state_.sync.machine.load_memory(image);
  // A prediction has then failed, and memory is that of another schedule.
  if (state_.sync.machine.is_predicted()) return {};
  if ((cached_image_bytes_ += kEntryBytes + image.size()) > kMaxCachedImageBytes) {
    images_by_hash_.clear();
    cached_image_bytes_ = 0;
  } else if (state_.undo_log.is_logging()) {
    images_by_hash_.emplace(request.value, to_text(image));
  }
  return {crash_count, std::string(to_text(image))};
}

void FaultOffers::add_note(ThreadId thread) {
  if (state_.undo_log.is_logging()) return;
  const Request& request = state_.threads[thread].request;
  const runtime_api::Deviation& fault = state_.sync.deviations.get_taken_deviations().back();
  const auto change = steps_by_change_id_.find(static_cast<uint64_t>(request.value));
  notes_.push_back(
      {{fault.step_index, fault.choice},
       state_.sync.machine.read_string(request.object),
       change != steps_by_change_id_.end() ? change->second : runtime_api::FaultNote::kNoStep});
}

}  // namespace heddle::runtime
