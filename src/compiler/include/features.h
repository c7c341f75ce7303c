/* Sends the calls of functions that only some versions of glibc have to the runtime's versions. */
#include_next <features.h>

#if __GLIBC_PREREQ(2, 38) && !defined(__ASSEMBLER__) && !defined(__HEDDLE_RENAMED_FUNCTIONS)
#define __HEDDLE_RENAMED_FUNCTIONS
#pragma redefine_extname strlcpy __heddle_strlcpy
#pragma redefine_extname strlcat __heddle_strlcat
#pragma redefine_extname wcslcpy __heddle_wcslcpy
#pragma redefine_extname wcslcat __heddle_wcslcat
#if __GLIBC_PREREQ(2, 43)
#pragma redefine_extname memset_explicit __tsan_memset
#endif
#endif
