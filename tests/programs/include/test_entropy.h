#pragma once

// Returns 32 bits that differ between runs. Heddle does not virtualize rdrand in code that has
// neither unwind information nor a function symbol, if it is only called indirectly.
unsigned run_rdrand(void) __asm__("run_rdrand");
__asm__(".pushsection .text; run_rdrand: rdrand %eax; jnc run_rdrand; ret; .popsection");
static unsigned (*const volatile read_entropy)(void) = run_rdrand;
