/* Sends the program's calls of memcpy, memmove and memset through heddle_builtins.h. */
#include_next <string.h>

#if defined(__HEDDLE_INLINE) && !defined(__HEDDLE_STRING_H) && __USE_FORTIFY_LEVEL == 0
#define __HEDDLE_STRING_H

__HEDDLE_INLINE void* __NTH(memcpy(void* __to, const void* __from, size_t __size)) {
  return __heddle_memmove(__to, __from, __size);
}

__HEDDLE_INLINE void* __NTH(memmove(void* __to, const void* __from, size_t __size)) {
  return __heddle_memmove(__to, __from, __size);
}

__HEDDLE_INLINE void* __NTH(memset(void* __to, int __byte, size_t __size)) {
  return __heddle_memset(__to, __byte, __size);
}
#endif
