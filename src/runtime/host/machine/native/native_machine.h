// The Machine of the replay executor: the program's own code runs on its own memory.
#pragma once

#include "runtime/host/machine/native/native_process_pages.h"
#include "runtime/host/machine/native/page_protections.h"
#include "runtime/host/model/machine.h"
#include "runtime/host/shadow/collector.h"

namespace heddle::runtime {

class NativeMachine : public Machine {
 public:
  void begin_step(ThreadId thread) override { running_thread_ = thread; }
  const SegmentResult& run_segment(ThreadId thread, const Context& context, Word reply) override;
  bool read_word(uint64_t address, uint32_t size, Word& value) override;
  bool write_word(const WordWrite& write) override;
  PageProtection get_protection(uint64_t page) const override {
    return protections_.get_value(page);
  }
  void load_memory(AddressRange /*range*/) override {}
  void prepare_thread(ThreadId thread) override;
  NativeProcessPages& get_switchable_memory() override { return process_pages_; }

  const char* get_fallback_reason() const { return fallback_reason_; }
  // Whether a forked child would get an exact and private copy of the guest.
  bool can_fork() const { return can_fork_; }
  const PageProtections& get_protections() const { return protections_; }

  // Runs a segment from `code`, which is context.rip or its translation.
  SegmentResult& run_code(ThreadId thread, const Context& context, Word reply, uint64_t code);
  const AccessCollector& get_collector() const { return collector_; }
  bool has_created_thread() const { return mapped_thread_count_ > 1; }

  // Replaces the request for `call` by one that returns `value`.
  static void set_system_call_result(const SystemCall& call, int64_t value, SegmentResult& result);

 private:
  // Of the object of a thread's pending operation.
  struct ObjectAddresses {
    uint64_t canonical;
    uint64_t original;
  };

  void handle_system_call();
  void update_protections();
  // Applies a successful call. Returns false if the canonical addresses are exhausted.
  bool update_aliases(const SystemCall& call, uint64_t result);
  void watch_aliases();
  void make_request_canonical();
  // Calls access(mapped address) until it returns true. Returns whether it has.
  bool access_canonical_address(uint64_t address, auto access);

  AccessCollector collector_;
  SegmentResult result_;
  PageProtections protections_;
  NativeProcessPages process_pages_{protections_};
  PageRange exempt_pages_;  // Writable during the next segment, whatever their protection.
  ThreadId running_thread_ = 0;
  std::array<ObjectAddresses, kMaxThreadCount> objects_{};
  std::vector<PageAccess> canonical_accesses_;
  size_t watched_alias_change_count_ = 0;
  ThreadId mapped_thread_count_ = 1;
  const char* fallback_reason_ = nullptr;
  bool can_fork_ = true;
};

}  // namespace heddle::runtime
