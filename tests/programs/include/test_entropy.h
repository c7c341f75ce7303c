#pragma once

// Returns 32 bits that differ between runs. Heddle does not virtualize rdrand in a function without
// unwind information.
unsigned read_entropy(void) __asm__("read_entropy");
__asm__(".pushsection .text; read_entropy: rdrand %eax; jnc read_entropy; ret; .popsection");
