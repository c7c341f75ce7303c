#include "runtime/guest/libc/operand_checks.h"

#include <dlfcn.h>
#include <ucontext.h>

#include <charconv>
#include <csetjmp>
#include <string_view>

#include "runtime/abi/operand_stubs.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/libstdcxx/stream_checks.h"
#include "runtime/host/support/program_objects.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

struct CheckedCall {
  // Calls `wrapper` instead of the function, whose address becomes the sixth integer argument.
  void redirect_call(auto* wrapper) {
    arguments.back() = function;
    function = runtime::to_address(wrapper);
  }

  IntegerArguments& arguments;
  uint64_t function;
};

using OperandCheck = void (*)(CheckedCall&);

struct StubTarget {
  uint64_t function;  // 0 for an unused stub.
  OperandCheck check;
};

constinit LibcVariable<std::array<StubTarget, HEDDLE_OPERAND_STUB_COUNT>> stub_targets{};

OperandCheck find_operand_check(std::string_view symbol);

greg_t* get_saved_instruction_pointer(uint64_t context) {
  return &to_pointer<ucontext_t>(context)->uc_mcontext.gregs[REG_RIP];
}

void check_setjmp(CheckedCall& call) {
  check_array_write(to_pointer<__jmp_buf>(call.arguments[0]));
}

void check_getcontext(CheckedCall& call) {
  check_array_write(get_saved_instruction_pointer(call.arguments[0]));
}

void check_makecontext(CheckedCall& call) {
  check_array_write(get_saved_instruction_pointer(call.arguments[0]));
}

void check_setcontext(CheckedCall& call) {
  check_array_read(get_saved_instruction_pointer(call.arguments[0]));
}

void check_swapcontext(CheckedCall& call) {
  check_makecontext(call);
  check_array_read(get_saved_instruction_pointer(call.arguments[1]));
}

// Returns the address that the program's relocations have for the symbol.
uint64_t look_up_stub(void* handle, const char* name, const char* version, uint64_t /*unused*/,
                      uint64_t /*unused*/,
                      uint64_t (*look_up_symbol)(void*, const char*, const char*)) {
  const uint64_t function = look_up_symbol(handle, name, version);
  const auto& targets = stub_targets.value;
  const size_t index =
      std::ranges::find(targets, function, &StubTarget::function) - targets.begin();
  return function != 0 && index < targets.size() ? to_address(heddle_operand_stubs[index])
                                                 : function;
}

void check_dlsym(CheckedCall& call) {
  const char* name = to_pointer<char>(call.arguments[1]);
  check_string_read(name);
  // The result for RTLD_NEXT depends on the caller.
  if (to_pointer<void>(call.arguments[0]) != RTLD_NEXT && find_operand_check(name) != nullptr) {
    call.redirect_call(look_up_stub);
  }
}

void check_dlvsym(CheckedCall& call) {
  check_dlsym(call);
  check_string_read(to_pointer<char>(call.arguments[2]));
}

// The number of frames is not known before the call, but there is at least one.
void check_backtrace(CheckedCall& call) {
  if (static_cast<int>(call.arguments[1]) > 0) {
    check_array_write(to_pointer<void*>(call.arguments[0]));
  }
}

uint32_t* get_stream_state(const CheckedCall& call) {
  constexpr uint64_t kStateOffset = 32;  // In the std::ios_base of both libraries.
  return to_pointer<uint32_t>(call.arguments[0] + kStateOffset);
}

void check_stream_state_read(CheckedCall& call) { check_array_read(get_stream_state(call)); }
void check_stream_state_write(CheckedCall& call) { check_array_write(get_stream_state(call)); }

void check_sentry(CheckedCall& call) { check_stream_operation(to_pointer(call.arguments[1])); }

// An overload with fewer parameters ignores `format` and `precision`.
template <typename Value>
std::to_chars_result call_to_chars(char* begin, char* end, Value value, int format, int precision,
                                   uint64_t /*unused*/,
                                   std::to_chars_result (*function)(char*, char*, Value, int,
                                                                    int)) {
  const std::to_chars_result result = function(begin, end, value, format, precision);
  if (result.ec == std::errc{}) check_array_write(begin, result.ptr - begin);
  return result;
}

template <typename Value>
std::from_chars_result call_from_chars(const char* begin, const char* end, Value* value, int format,
                                       uint64_t /*unused*/,
                                       std::from_chars_result (*function)(const char*, const char*,
                                                                          Value*, int)) {
  const std::from_chars_result result = function(begin, end, value, format);
  check_array_read(begin, result.ptr - begin);
  if (result.ec == std::errc{}) check_array_write(value);
  return result;
}

template <auto kWrapper>
void check_by_wrapper(CheckedCall& call) {
  call.redirect_call(kWrapper);
}

// A std::error_code starts with its value.
template <size_t kArgumentIndex>
void check_error_code(CheckedCall& call) {
  check_array_write(to_pointer<int>(call.arguments[kArgumentIndex]));
}

struct NamedCheck {
  std::string_view name;
  OperandCheck check;
};

// clang-format off
#define HEDDLE_STREAM_STATE_CHECKS(basic_ios) \
    {"_ZNK" basic_ios "3badE", check_stream_state_read}, \
    {"_ZNK" basic_ios "3eofE", check_stream_state_read}, \
    {"_ZNK" basic_ios "4failE", check_stream_state_read}, \
    {"_ZNK" basic_ios "4goodE", check_stream_state_read}, \
    {"_ZNK" basic_ios "7rdstateE", check_stream_state_read}, \
    {"_ZNK" basic_ios "cv", check_stream_state_read}, \
    {"_ZNK" basic_ios "ntE", check_stream_state_read}, \
    {"_ZN" basic_ios "5clearE", check_stream_state_write}, \
    {"_ZN" basic_ios "8setstateE", check_stream_state_write}
// clang-format on

// A mangled name is a prefix, which covers the function's overloads.
constexpr auto kFunctionChecks = std::to_array<NamedCheck>({
    {"setjmp", check_setjmp},
    {"_setjmp", check_setjmp},
    {"__sigsetjmp", check_setjmp},
    {"getcontext", check_getcontext},
    {"makecontext", check_makecontext},
    {"setcontext", check_setcontext},
    {"swapcontext", check_swapcontext},
    {"dlsym", check_dlsym},
    {"dlvsym", check_dlvsym},
    {"backtrace", check_backtrace},
    HEDDLE_STREAM_STATE_CHECKS("St9basic_iosIcSt11char_traitsIcEE"),
    HEDDLE_STREAM_STATE_CHECKS("St9basic_iosIwSt11char_traitsIwEE"),
    {"_ZNSt13basic_istreamIwSt11char_traitsIwEE6sentryC", check_sentry},
    {"_ZNSt13basic_ostreamIwSt11char_traitsIwEE6sentryC", check_sentry},
    {"_ZNSt3__18ios_base5clearE", check_stream_state_write},
    {"_ZSt8to_charsPcS_f", check_by_wrapper<call_to_chars<float>>},
    {"_ZSt8to_charsPcS_d", check_by_wrapper<call_to_chars<double>>},
    {"_ZSt8to_charsPcS_e", check_by_wrapper<call_to_chars<long double>>},
    {"_ZNSt3__18to_charsEPcS0_f", check_by_wrapper<call_to_chars<float>>},
    {"_ZNSt3__18to_charsEPcS0_d", check_by_wrapper<call_to_chars<double>>},
    {"_ZNSt3__18to_charsEPcS0_e", check_by_wrapper<call_to_chars<long double>>},
    {"_ZSt10from_charsPKcS0_Rf", check_by_wrapper<call_from_chars<float>>},
    {"_ZSt10from_charsPKcS0_Rd", check_by_wrapper<call_from_chars<double>>},
    {"_ZSt10from_charsPKcS0_Re", check_by_wrapper<call_from_chars<long double>>},
});

// Parts of the symbols of std::filesystem in both libraries; the first match applies. The address
// of a returned path or other large object is an argument too.
constexpr auto kFilesystemChecks = std::to_array<NamedCheck>({
    {"permissions", check_error_code<3>},
    {"copy_options", check_error_code<3>},
    {"relative", check_error_code<3>},
    {"proximate", check_error_code<3>},
    {"directory_optionsEP", check_error_code<3>},
    {"durationIn", check_error_code<3>},  // A time of 128 bits.
    {"time_point", check_error_code<2>},
    {"pathES", check_error_code<2>},  // Two paths.
    {"resize_file", check_error_code<2>},
    {"read_symlink", check_error_code<2>},
    {"canonical", check_error_code<2>},
    {"space", check_error_code<2>},
    {"absolute", check_error_code<2>},
    {"iteratorC", check_error_code<2>},
    {"__status", check_error_code<2>},
    {"__symlink_status", check_error_code<2>},
    {"status", check_error_code<1>},
    {"remove", check_error_code<1>},
    {"current_path", check_error_code<1>},
    {"temp_directory_path", check_error_code<1>},
    {"hard_link_count", check_error_code<1>},
    {"last_write_time", check_error_code<1>},
    {"create_director", check_error_code<1>},
    {"is_empty", check_error_code<1>},
    {"file_size", check_error_code<1>},
    {"incrementE", check_error_code<1>},
    {"popE", check_error_code<1>},
});

// Returns null if `symbol` needs no check.
OperandCheck find_operand_check(std::string_view symbol) {
  for (const auto& [name, check] : kFunctionChecks) {
    if (name.starts_with("_Z") ? symbol.starts_with(name) : symbol == name) return check;
  }
  const auto has_part = [&](std::string_view part) {
    return symbol.find(part) != std::string_view::npos;
  };
  const bool takes_error_code =
      symbol.starts_with("_ZNSt10filesystem")
          ? has_part("RSt10error_code") || has_part("PSt10error_code")
          : symbol.starts_with("_ZNSt3__14__fs") && has_part("PNS_10error_code");
  if (!takes_error_code) return nullptr;
  for (const auto& [part, check] : kFilesystemChecks) {
    if (has_part(part)) return check;
  }
  return nullptr;
}

// All pointers to one function stay equal.
uint64_t get_operand_stub(uint64_t function, OperandCheck check) {
  for (size_t index = 0; index < stub_targets.value.size(); ++index) {
    StubTarget& target = stub_targets.value[index];
    if (target.function == 0) target = {function, check};
    if (target.function == function) return to_address(heddle_operand_stubs[index]);
  }
  exit_with_error("too many library functions need a check of their operands");
}

}  // namespace

extern "C" uint64_t heddle_check_operands(IntegerArguments& arguments, uint64_t stub_index) {
  const StubTarget& target = stub_targets.value[stub_index];
  CheckedCall call{arguments, target.function};
  target.check(call);
  return call.function;
}

void install_operand_checks() {
  for (const auto& objects : {list_program_objects(), list_standard_library_objects()}) {
    for (const ProgramObject& object : objects) {
      for (const SymbolRelocation& relocation : object.list_symbol_relocations()) {
        const OperandCheck check = find_operand_check(relocation.name);
        if (check == nullptr) continue;
        // The program may have its own function with such a name.
        const uint64_t function = *to_pointer<uint64_t>(relocation.address);
        if (!is_in_system_library(function)) continue;
        const uint64_t stub = get_operand_stub(function, check);
        object.patch_memory(relocation.address, &stub, sizeof stub);
      }
    }
  }
}

}  // namespace heddle::runtime
