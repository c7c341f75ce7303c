#include "runtime/guest/kernel/faults/crash_points.h"

#include <unistd.h>

#include <bit>
#include <climits>
#include <cstdio>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/faults/crash_image.h"
#include "runtime/guest/kernel/faults/robust_mutexes.h"
#include "runtime/guest/kernel/processes/processes.h"
#include "runtime/host/support/content_hash.h"

namespace heddle::runtime {
namespace {

struct alignas(kPageSize) SavedOutput {
  FileContent content;  // Of all starts of the schedule.
};

constinit SavedOutput saved_output{};

void append_output(std::string_view text) {
  FileContent& content = saved_output.content;
  uint64_t offset = content.get_size();
  content.add_data_range({offset, offset + text.size()});
  while (!text.empty()) {
    const FileContent::Extent extent = content.create_extent(offset, text.size());
    copy_bytes(extent.bytes, text.data(), extent.size);
    text.remove_prefix(extent.size);
    offset += extent.size;
  }
}

// The first members of glibc's _IO_wide_data, which has no public definition.
struct WideBuffers {
  wchar_t *read_pointer, *read_end, *read_begin, *write_begin, *write_pointer;
};

uint64_t read_process_word(ProcessId process, const void* address) {
  return process == get_current_process()
             ? *static_cast<const uint64_t*>(address)
             : static_cast<uint64_t>(call_service(Service::kReadProcessWord, address, process));
}

bool is_output_wide(ProcessId process) {
  static_assert(offsetof(FILE, _mode) % sizeof(uint64_t) == 0);
  return static_cast<int>(read_process_word(process, &stdout->_mode)) > 0;
}

AddressRange get_buffered_output(ProcessId process) {
  if (!is_output_wide(process)) {
    return {read_process_word(process, &stdout->_IO_write_base),
            read_process_word(process, &stdout->_IO_write_ptr)};
  }
  const auto* buffers = to_pointer<WideBuffers>(read_process_word(process, &stdout->_wide_data));
  return {read_process_word(process, &buffers->write_begin),
          read_process_word(process, &buffers->write_pointer)};
}

// Only ASCII has the same encoding in all locales.
void save_wide_output(ProcessId process, AddressRange buffer) {
  constexpr uint32_t kMaxAsciiCode = 127;
  for (uint64_t address = buffer.begin; address < buffer.end; address += sizeof(wchar_t)) {
    const uint64_t offset = address % sizeof(uint64_t);
    const auto code = static_cast<uint32_t>(
        read_process_word(process, to_pointer(address - offset)) >> (offset * CHAR_BIT));
    if (code > kMaxAsciiCode) {
      refuse_feature("a crash or a power loss with unflushed wide output that is not ASCII");
    }
    const auto character = static_cast<char>(code);
    append_output({&character, 1});
  }
}

void save_buffered_output(ProcessId process) {
  const OpenFile* file = find_file_of_process(process, STDOUT_FILENO);
  if (file == nullptr || file->inode->device != Device::kOutput) return;
  const bool is_current = process == get_current_process();
  auto [address, end] = get_buffered_output(process);
  address += get_kernel_process(process).inherited_output_size;
  if (is_output_wide(process)) return save_wide_output(process, {address, end});
  if (is_current && address < end) return append_output({to_pointer<char>(address), end - address});
  while (address < end) {
    const uint64_t offset = address % sizeof(uint64_t);
    const auto bytes = std::bit_cast<std::array<char, sizeof(uint64_t)>>(
        read_process_word(process, to_pointer(address - offset)));
    const uint64_t size = std::min(bytes.size() - offset, end - address);
    append_output({&bytes[offset], size});
    address += size;
  }
}

[[noreturn]] void end_process(const LostChanges* lost) {
  for (ProcessId process : list_processes()) {
    if (!get_kernel_process(process).has_ended()) save_buffered_output(process);
  }
  const std::string_view image = write_crash_image(saved_output.content, lost);
  end_schedule(Service::kEndByFault, image.data(),
               std::bit_cast<Word>(hash_content(image.data(), image.size())),
               Word{get_crash_count() + 1} << 64 | image.size());
}

// A set-up under a fault: rule may leave thousands of changes pending, whose states are costly to
// enumerate. For a few states, asking the host would cost more.
uint32_t count_offered_states(uint64_t change_id) {
  constexpr uint32_t kMaxCheapStateCount = 16;
  if (get_power_loss_state_count() > kMaxCheapStateCount &&
      call_service(Service::kIsExemptFromCrash, to_pointer(change_id)) != 0) {
    return 0;
  }
  return enumerate_power_loss_states();
}

// Returns unless the schedule takes one. `append_position` completes a phrase that says when.
void offer_crashes(uint64_t change_id, auto append_position) {
  const ScheduleSettings& settings = guest_configuration.settings;
  if (settings.has_fault(ChoiceKind::kCrash) &&
      offer_fault_indexes(ChoiceKind::kCrash, 1, change_id)) {
    describe_fault(append_position(begin_message("the process ends ")));
    abandon_robust_mutexes();
    end_process(nullptr);
  }
  if (!settings.has_fault(ChoiceKind::kPowerLoss)) return;
  if (const std::optional<uint32_t> index =
          offer_fault_indexes(ChoiceKind::kPowerLoss, count_offered_states(change_id), change_id)) {
    describe_fault(append_position(begin_message("the power fails ")));
    const LostChanges& lost = get_power_loss_state(*index);
    apply_power_loss(lost);
    end_process(&lost);
  }
}

[[noreturn]] void run_step_hook() {
  offer_crash_after_stores();
  end_schedule(Service::kEndHook, nullptr);
}

}  // namespace

void offer_crash_before_call(FaultSubject subject) {
  offer_crashes(create_change_id(), [&](Message& text) -> Message& {
    return append_call(text.append_text("before "), subject);
  });
}

void offer_crash_at_exit(int exit_code) {
  heddle_call_host({.operation = OperationKind::kProcessExit}, 0, exit_code, kDeferredExit);
  offer_crashes(0, [](Message& text) -> Message& { return text.append_text("at exit"); });
  heddle_call_host({.operation = OperationKind::kProcessExit, .is_silent = true}, 0, exit_code,
                   get_guest_thread().exit_flags);
  __builtin_trap();
}

void offer_crash_after_stores() {
  if (!record_mapped_stores()) return;
  offer_crashes(get_change_id(), [](Message& text) -> Message& {
    return text.append_text("after the step's stores to a mapping");
  });
}

void watch_mapped_stores(Inode& inode) {
  if (!has_crash_faults()) return;
  track_file(inode);
  report_restriction(kCrashRestriction);
  call_service(Service::kSetStepHook, nullptr, to_address(run_step_hook));
}

int synchronize_inode(Inode& inode, AddressRange offsets) {
  if (has_crash_faults()) offer_crash_before_call({&inode});
  return synchronize_written_pages(inode, offsets);
}

int synchronize_written_pages(Inode& inode, AddressRange offsets) {
  const Fault fault = offer_fault(FaultPoint::kSync, {&inode});
  if (has_crash_faults()) fault ? mark_pages_clean(inode, offsets) : commit_changes(inode, offsets);
  return fault.error;
}

void synchronize_all_inodes() {
  if (!has_crash_faults()) return;
  offer_crash_before_call({});
  commit_all_changes();
}

uint64_t get_buffered_output_size() { return get_buffered_output(get_current_process()).size(); }

void save_standard_output(std::string_view text) {
  if (get_current_process() != 0) get_kernel_process().inherited_output_size = 0;
  append_output(text);
}

void restore_crash_state() {
  restore_crash_image(saved_output.content);
  end_schedule(Service::kEndHook, nullptr);
}

}  // namespace heddle::runtime
