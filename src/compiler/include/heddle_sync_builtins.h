/* Clang generates the same code for a __sync builtin as for the __atomic one, but the runtime
   models it as an x86 instruction. So a call that the plugin recognizes follows each builtin. A
   call before it would precede the atomic operations of its arguments too. For C, the file adds no
   text to the output of -E. */
#ifndef __HEDDLE_SYNC
#pragma GCC system_header

#ifdef __cplusplus
/* The expansion starts with one of these names, so that :: may precede a builtin. */
template <typename _Value>
__attribute__((__always_inline__, __nothrow__)) inline _Value __heddle_end_sync_builtin(
    _Value __value) {
  return __value;
}
__attribute__((__always_inline__, __nothrow__)) inline void __heddle_end_sync_release(int) {}
#define __HEDDLE_SYNC(call) __heddle_end_sync_builtin(call)
#define __HEDDLE_VOID_SYNC(call) __heddle_end_sync_release((call, 0))
#else
/* Each declaration has its own name, because of -Wshadow. */
#define __HEDDLE_END(number)                                                     \
  {                                                                              \
    extern void __heddle_end_##number(void) __asm__("__heddle_end_sync_builtin") \
        __attribute__((__nothrow__));                                            \
    __heddle_end_##number();                                                     \
  }
#define __HEDDLE_NAME_RESULT(number) __heddle_result_##number
#define __HEDDLE_NUMBERED_SYNC(number, call)         \
  __extension__({                                    \
    __auto_type __HEDDLE_NAME_RESULT(number) = call; \
    __HEDDLE_END(number)                             \
    __HEDDLE_NAME_RESULT(number);                    \
  })
#define __HEDDLE_SYNC(call) __HEDDLE_NUMBERED_SYNC(__COUNTER__, call)
#define __HEDDLE_VOID_SYNC(call) ((void)__HEDDLE_SYNC((call, 0)))
#endif

#define __sync_fetch_and_add(...) __HEDDLE_SYNC(__sync_fetch_and_add(__VA_ARGS__))
#define __sync_fetch_and_sub(...) __HEDDLE_SYNC(__sync_fetch_and_sub(__VA_ARGS__))
#define __sync_fetch_and_or(...) __HEDDLE_SYNC(__sync_fetch_and_or(__VA_ARGS__))
#define __sync_fetch_and_and(...) __HEDDLE_SYNC(__sync_fetch_and_and(__VA_ARGS__))
#define __sync_fetch_and_xor(...) __HEDDLE_SYNC(__sync_fetch_and_xor(__VA_ARGS__))
#define __sync_fetch_and_nand(...) __HEDDLE_SYNC(__sync_fetch_and_nand(__VA_ARGS__))
#define __sync_add_and_fetch(...) __HEDDLE_SYNC(__sync_add_and_fetch(__VA_ARGS__))
#define __sync_sub_and_fetch(...) __HEDDLE_SYNC(__sync_sub_and_fetch(__VA_ARGS__))
#define __sync_or_and_fetch(...) __HEDDLE_SYNC(__sync_or_and_fetch(__VA_ARGS__))
#define __sync_and_and_fetch(...) __HEDDLE_SYNC(__sync_and_and_fetch(__VA_ARGS__))
#define __sync_xor_and_fetch(...) __HEDDLE_SYNC(__sync_xor_and_fetch(__VA_ARGS__))
#define __sync_nand_and_fetch(...) __HEDDLE_SYNC(__sync_nand_and_fetch(__VA_ARGS__))
#define __sync_bool_compare_and_swap(...) __HEDDLE_SYNC(__sync_bool_compare_and_swap(__VA_ARGS__))
#define __sync_val_compare_and_swap(...) __HEDDLE_SYNC(__sync_val_compare_and_swap(__VA_ARGS__))
#define __sync_lock_test_and_set(...) __HEDDLE_SYNC(__sync_lock_test_and_set(__VA_ARGS__))
#define __sync_lock_release(...) __HEDDLE_VOID_SYNC(__sync_lock_release(__VA_ARGS__))
#endif
