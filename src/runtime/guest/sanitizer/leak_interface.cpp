// The functions of <sanitizer/lsan_interface.h>.

#include "runtime/guest/sanitizer/leak_interface.h"

#include "runtime/guest/host_calls.h"

// The program may define it.
extern "C" [[gnu::weak, gnu::visibility("default")]] int __lsan_is_turned_off();

namespace heddle::runtime {
namespace {

void send_leak_command(LeakCommand command, const void* object = nullptr, uint64_t size = 0) {
  if (!guest_configuration.settings.checks_leaks()) return;
  call_service(Service::kControlLeakCheck, object, size, static_cast<Word>(command));
}

bool is_leak_check_on() {
  return guest_configuration.settings.checks_leaks() &&
         (__lsan_is_turned_off == nullptr || __lsan_is_turned_off() == 0);
}

}  // namespace

bool needs_leak_check() { return !guest_process.has_checked_leaks && is_leak_check_on(); }

void ignore_heap_block(const void* pointer) {
  if (pointer != nullptr) send_leak_command(LeakCommand::kIgnoreBlock, pointer);
}

HEDDLE_EXPORT void __lsan_disable() { send_leak_command(LeakCommand::kDisable); }
HEDDLE_EXPORT void __lsan_enable() { send_leak_command(LeakCommand::kEnable); }
HEDDLE_EXPORT void __lsan_ignore_object(const void* pointer) { ignore_heap_block(pointer); }
HEDDLE_EXPORT void __lsan_register_root_region(const void* begin, size_t size) {
  send_leak_command(LeakCommand::kAddRegion, begin, size);
}
HEDDLE_EXPORT void __lsan_unregister_root_region(const void* begin, size_t size) {
  send_leak_command(LeakCommand::kRemoveRegion, begin, size);
}

HEDDLE_EXPORT void __lsan_do_leak_check() {
  if (needs_leak_check()) send_leak_command(LeakCommand::kCheck);
  guest_process.has_checked_leaks = true;
}

// A leak is a finding, and findings do not change a schedule. So the program learns of none.
HEDDLE_EXPORT int __lsan_do_recoverable_leak_check() {
  if (is_leak_check_on()) send_leak_command(LeakCommand::kCheck);
  return 0;
}

}  // namespace heddle::runtime
