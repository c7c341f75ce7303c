// cpuid, rdrand, rdseed and rdpid give the same results in each run and on each machine. Only some
// CPUs can make cpuid fault, and none the others, so the program's are replaced by invalid
// instructions of the same length, which the signal handler emulates.
#pragma once

#include <cstdint>

namespace heddle::runtime {

// Call once, before the program runs. Patches only functions that have unwind information or a
// symbol: other bytes of a code segment may be data.
void replace_machine_dependent_instructions();

// The translator has copied the instruction at `address` to `copy_address`.
void record_instruction_copy(uint64_t address, uint64_t copy_address);

// `registers` are those of a SIGILL. Returns false if it is not at a replaced instruction.
bool emulate_replaced_instruction(uint64_t* registers);

}  // namespace heddle::runtime
