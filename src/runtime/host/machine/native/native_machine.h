// The Machine of the replay executor: the program's own code runs on its own memory.
#pragma once

#include "runtime/host/machine/native/page_protections.h"
#include "runtime/host/model/machine.h"
#include "runtime/host/shadow/collector.h"

namespace heddle::runtime {

class NativeMachine : public Machine {
 public:
  const SegmentResult& run_segment(ThreadId thread, const Context& context, Word reply) override;
  bool read_word(uint64_t address, uint32_t size, Word& value) override;
  bool write_word(const WordWrite& write) override;
  PageProtection get_protection(uint64_t page) const override {
    return protections_.get_value(page);
  }
  void load_memory(AddressRange /*range*/) override {}
  void prepare_thread(ThreadId thread) override;

  const char* get_snapshot_obstacle() const { return snapshot_obstacle_; }
  const PageProtections& get_protections() const { return protections_; }

  // Runs a segment from `code`, which is context.rip or its translation.
  SegmentResult& run_code(ThreadId thread, const Context& context, Word reply, uint64_t code);
  const AccessCollector& get_collector() const { return collector_; }
  bool has_created_thread() const { return mapped_thread_count_ > 1; }

  // Replaces the request for `call` by one that returns `value`.
  static void set_system_call_result(const SystemCall& call, int64_t value, SegmentResult& result);

 private:
  void handle_system_call();
  void update_protections();

  AccessCollector collector_;
  SegmentResult result_;
  PageProtections protections_;
  PageRange exempt_pages_;  // Writable during the next segment, whatever their protection.
  ThreadId mapped_thread_count_ = 1;
  const char* snapshot_obstacle_ = nullptr;
};

}  // namespace heddle::runtime
