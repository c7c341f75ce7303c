#include "runtime/guest/kernel/faults/fault_policy.h"

#include <span>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {
namespace {

struct FaultEffect {
  Fault fault;
  std::string_view description;
};

constexpr FaultEffect kInputOutputError{{FaultAction::kFail, -EIO}, "fails with EIO"};
constexpr FaultEffect kNoSpaceError{{FaultAction::kFail, -ENOSPC}, "fails with ENOSPC"};

struct FaultPolicy {
  ChoiceKind kind;
  uint32_t effect_count;
  std::array<FaultEffect, 3> effects;  // By the index of the choice.
};

// By FaultPoint.
constexpr FaultPolicy kFaultPolicies[] = {
    {ChoiceKind::kWriteFault,
     3,
     {kInputOutputError,
      kNoSpaceError,
      {{FaultAction::kShorten}, "writes only half of its bytes"}}},
    {ChoiceKind::kWriteFault, 2, {kInputOutputError, kNoSpaceError}},
    {ChoiceKind::kSyncFault, 1, {kInputOutputError}},
    {ChoiceKind::kReadFault, 1, {kInputOutputError}},
    {ChoiceKind::kMetadataFault, 1, {kNoSpaceError}},
    {ChoiceKind::kMetadataFault, 1, {kInputOutputError}},
    {ChoiceKind::kConnectionFault, 1, {{{{FaultAction::kFail, -ECONNREFUSED}, "is refused"}}}},
    {ChoiceKind::kConnectionFault,
     1,
     {{{{FaultAction::kReset}, "finds the connection reset, and its undelivered bytes lost"}}}},
    {ChoiceKind::kReordering,
     2,
     {{{{FaultAction::kDuplicate}, "sends a datagram that is delivered twice"},
       {{FaultAction::kDelay}, "sends a datagram that later ones overtake"}}}},
    {ChoiceKind::kLoss, 1, {{{{FaultAction::kDrop}, "sends a datagram that is dropped"}}}},
};
static_assert(std::size(kFaultPolicies) == static_cast<size_t>(FaultPoint::kDatagramDelivery) + 1);

// Appends the path of `directory` and a slash, or nothing for the working directory.
void append_directory(Message& message, const Inode& directory) {
  if (&directory == process_files.working_directory) return;
  if (&directory != file_system.root) append_directory(message, *directory.parent);
  message.append_text(directory.text).append_text("/");
}

}  // namespace

Fault offer_enabled_fault(FaultPoint point, FaultSubject subject) {
  const FaultPolicy& policy = kFaultPolicies[static_cast<size_t>(point)];
  if (!guest_configuration.settings.has_fault(policy.kind) ||
      (subject.inode != nullptr && subject.inode->storage != Storage::kDisk)) {
    return {};
  }
  const std::optional<uint32_t> index = offer_fault_indexes(policy.kind, policy.effect_count);
  if (!index) return {};
  const FaultEffect& effect = policy.effects[*index];
  describe_fault(
      append_call(begin_message(""), subject).append_text(" ").append_text(effect.description));
  return effect.fault;
}

std::optional<uint32_t> offer_fault_indexes(ChoiceKind kind, uint32_t count, uint64_t change_id) {
  // A command gets no fault, but the host must learn the step of its change.
  if (get_kernel_thread().command_files != nullptr) count = 0;
  const auto reply = static_cast<uint32_t>(
      call_service(Service::kOfferFault, to_pointer(change_id), static_cast<Word>(kind), count));
  if (reply == 0) return std::nullopt;
  return reply - 1;
}

Message& append_subject(Message& message, FaultSubject subject) {
  const Inode* directory = subject.name.empty() ? subject.inode->parent : subject.inode;
  if (directory == nullptr) return message.append_text("a file without a name");
  message.append_text("\"");
  if (subject.name.empty() && subject.inode == process_files.working_directory) {
    return message.append_text(".\"");
  }
  append_directory(message, *directory);
  return message.append_text(subject.name.empty() ? subject.inode->text : subject.name)
      .append_text("\"");
}

Message& append_call(Message& message, FaultSubject subject) {
  const char* call_name = get_kernel_thread().call_name;
  message.append_text(call_name != nullptr ? call_name : "an asynchronous request");
  return subject.inode != nullptr ? append_subject(message.append_text(" on "), subject) : message;
}

void describe_fault(const Message& text, uint64_t change_id) {
  call_service(Service::kDescribeFault, text.characters.data(), change_id);
}

}  // namespace heddle::runtime
