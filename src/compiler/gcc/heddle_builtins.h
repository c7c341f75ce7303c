/* heddle-cc includes this file first when it runs GCC, in which these attributes would also hide a
   function's atomic loads and stores from the scheduler. */
#ifndef __ASSEMBLER__
#pragma GCC system_header

#include <heddle_sync_builtins.h>

/* _mm_mfence calls this. */
#define __builtin_ia32_mfence() __sync_synchronize()

#define no_sanitize(...) __unused__
#define __no_sanitize__(...) __unused__
#define no_sanitize_thread __unused__
#define __no_sanitize_thread__ __unused__
#endif
