// A NativeMachine that runs translated code from the first thread creation on, to list the accesses
// of monitored code. It requires MonitorMarking::kExclusive.
#pragma once

#include "runtime/host/machine/native/native_machine.h"
#include "runtime/host/x86/translator.h"

namespace heddle::runtime {

class MonitoringMachine final : public NativeMachine {
 public:
  const SegmentResult& run_segment(ThreadId thread, const Context& context, Word reply) override;

  // Of the last segment. The reference and the masks stay valid.
  const std::vector<PageAccess>& get_monitored_accesses() const { return monitored_accesses_; }
  // Whether the last segment hung after monitored code read memory.
  bool has_hung_after_monitored_read() const { return has_hung_after_monitored_read_; }

 private:
  Translator translator_;
  std::vector<PageAccess> monitored_accesses_;
  bool has_hung_after_monitored_read_ = false;
};

}  // namespace heddle::runtime
