/* heddle-cc includes this file first when it runs GCC. GCC expands a copy of constant size after it
   has instrumented the function, so the race detector would not see the accesses. Hiding the size
   leaves a call, which the runtime checks. Copies of one word become instrumented loads and stores.
*/
#if !defined(__ASSEMBLER__) && !defined(__HEDDLE_INLINE)
#pragma GCC system_header

#define __HEDDLE_INLINE \
  extern __inline __attribute__((__always_inline__, __gnu_inline__, __artificial__))

__HEDDLE_INLINE __SIZE_TYPE__ __heddle_hide_size(__SIZE_TYPE__ __size, int __is_copy) {
  if (__is_copy && __builtin_constant_p(__size) && __size <= 8 && (__size & (__size - 1)) == 0) {
    return __size;
  }
  __asm__("" : "+r"(__size));
  return __size;
}

__HEDDLE_INLINE void* __heddle_memmove(void* __to, const void* __from, __SIZE_TYPE__ __size) {
  return __builtin_memmove(__to, __from, __heddle_hide_size(__size, 1));
}

__HEDDLE_INLINE void* __heddle_memset(void* __to, int __byte, __SIZE_TYPE__ __size) {
  return __builtin_memset(__to, __byte, __heddle_hide_size(__size, 0));
}

#define __builtin_memcpy __heddle_memmove
#define __builtin_memmove __heddle_memmove
#define __builtin_memset __heddle_memset

/* In GCC, these attributes would also hide a function's atomic loads and stores from the scheduler.
 */
#define no_sanitize(...) __unused__
#define __no_sanitize__(...) __unused__
#define no_sanitize_thread __unused__
#define __no_sanitize_thread__ __unused__
#endif
