/* heddle-cc includes this file first when it runs GCC, in which these attributes would also hide a
   function's atomic loads and stores from the scheduler. */
#ifndef __ASSEMBLER__
#pragma GCC system_header

/* For an object that is no word, GCC calls libatomic and drops `is_weak`. So a flag is added to the
   memory order. If a comma outside parentheses makes more than six macro arguments, they stay as
   they are, and the exchange is strong. */
#define __HEDDLE_SECOND(first, second, ...) second
#define __HEDDLE_SELECT(...) __HEDDLE_SECOND(__VA_ARGS__, __HEDDLE_KEEP_ARGUMENTS, ~)
#define __HEDDLE_SELECT_BY_SEVENTH(a, b, c, d, e, f, seventh, ...) __HEDDLE_SELECT(seventh())
#define __HEDDLE_END_OF_ARGUMENTS() ~, __HEDDLE_ADD_WEAK_FLAG
#define __HEDDLE_KEEP_ARGUMENTS(...) __VA_ARGS__
#define __HEDDLE_ADD_WEAK_FLAG(object, expected, desired, is_weak, order, failure_order) \
  object, expected, desired, is_weak,                                                    \
      (order) + (16 % sizeof *(object) != 0 && (is_weak) ? 1 << 20 : 0), failure_order
#define __atomic_compare_exchange(...) \
  __atomic_compare_exchange(           \
      __HEDDLE_SELECT_BY_SEVENTH(__VA_ARGS__, __HEDDLE_END_OF_ARGUMENTS, ~)(__VA_ARGS__))

/* _mm_mfence calls this. */
#define __builtin_ia32_mfence() __sync_synchronize()

#define no_sanitize(...) __unused__
#define __no_sanitize__(...) __unused__
#define no_sanitize_thread __unused__
#define __no_sanitize_thread__ __unused__
#endif
