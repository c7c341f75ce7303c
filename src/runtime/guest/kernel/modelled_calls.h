// The entry to the kernel model: descriptors, files, sockets and signals, all in guest memory.
//
// A call is one step, and one more each time that it resumes after blocking. The program's code
// before and after a call is in other segments than the model's code. Reuse of those segments thus
// depends on the call's results, but not on the state of the objects that it used.
#pragma once

#include <cstdint>
#include <string_view>

namespace heddle::runtime_api {
struct InputTree;
}

namespace heddle::runtime {

struct ModelledCall;
struct SystemCall;

// The host calls this once, before the program starts.
void initialize_kernel_model(const runtime_api::InputTree& inputs);

// Returns null if the system call `number` has no handler.
const ModelledCall* find_modelled_call(uint64_t number);

// Returns the call's result, or kNotModelled. `is_direct_call` holds if the program has called
// read, write or close itself, so that the call is not one of libc's streams.
int64_t run_modelled_call(const SystemCall& call, bool is_direct_call);

// Passes text on standard output or standard error to the host.
void write_program_output(std::string_view text, bool is_standard_error);

}  // namespace heddle::runtime
