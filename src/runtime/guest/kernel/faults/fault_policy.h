// Which calls can fail, and how. One table has the policies; a handler only names its FaultPoint,
// after it has checked its arguments and before it has any effect, and applies the result.
#pragma once

#include <string_view>

#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/state.h"

namespace heddle::runtime {

struct Inode;

enum class FaultPoint : uint8_t {
  kWrite,
  kAtomicWrite,  // A write that cannot be short, or fallocate.
  kSync,
  kRead,
  kCreation,  // Of a directory entry, also by a rename.
  kRemoval,   // Of a directory entry, or a truncation.
  kConnect,
  kStreamTransfer,
  kDatagramOrder,
  kDatagramDelivery,
};

enum class FaultAction : uint8_t { kNone, kFail, kShorten, kReset, kDuplicate, kDelay, kDrop };

struct Fault {
  explicit operator bool() const { return action != FaultAction::kNone; }

  FaultAction action = FaultAction::kNone;
  int error = 0;  // The call's result, for FaultAction::kFail.
};

// What a call operates on: a file, the entry `name` of a directory, or a socket if `inode` is null.
struct FaultSubject {
  Inode* inode = nullptr;
  std::string_view name{};
};

inline bool has_faults() { return guest_configuration.settings.faults != 0; }
inline bool has_crash_faults() { return guest_configuration.settings.has_crash_faults(); }

// Use offer_fault, which costs a program without faults only a comparison.
Fault offer_enabled_fault(FaultPoint point, FaultSubject subject);

// Offers the faults of `point` that the settings enable, and returns the one that is taken.
inline Fault offer_fault(FaultPoint point, FaultSubject subject = {}) {
  return has_faults() ? offer_enabled_fault(point, subject) : Fault();
}

// As DeviationOffers::append_offer, unless the call is exempt from faults.
std::optional<uint32_t> offer_fault_indexes(ChoiceKind kind, uint32_t count,
                                            uint64_t change_id = 0);

// Appends the quoted path of `subject`.
Message& append_subject(Message& message, FaultSubject subject);
// Appends a phrase such as: fsync on "log".
Message& append_call(Message& message, FaultSubject subject);
// Gives the host a FaultNote on the fault that was taken last.
void describe_fault(const Message& text, uint64_t change_id = 0);

}  // namespace heddle::runtime
