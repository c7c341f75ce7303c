/* Tells the runtime which atomic operations are __sync builtins, which it models as x86
   instructions. For C, the file adds no text to the output of -E. */
#ifndef __HEDDLE_SYNC
#pragma GCC system_header

#ifdef __cplusplus
extern "C" __attribute__((__nothrow__)) void __heddle_announce_sync_builtin();

/* The expansion starts with this name, so that :: may precede a builtin. */
template <typename _Value>
__attribute__((__always_inline__, __nothrow__)) inline _Value __heddle_return_value(
    _Value __value) {
  return __value;
}
#define __HEDDLE_SYNC(call) __heddle_return_value((__heddle_announce_sync_builtin(), call))
#define __HEDDLE_VOID_RESULT , 0
#else
/* Each declaration has its own name, because of -Wredundant-decls. */
#define __HEDDLE_ANNOUNCE(number)                                                           \
  __extension__({                                                                           \
    extern void __heddle_announce_##number(void) __asm__("__heddle_announce_sync_builtin"); \
    __heddle_announce_##number();                                                           \
  })
#define __HEDDLE_NUMBERED_SYNC(number, call) (__HEDDLE_ANNOUNCE(number), call)
#define __HEDDLE_SYNC(call) __HEDDLE_NUMBERED_SYNC(__COUNTER__, call)
#define __HEDDLE_VOID_RESULT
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
#define __sync_lock_release(...) \
  __HEDDLE_SYNC((__sync_lock_release(__VA_ARGS__) __HEDDLE_VOID_RESULT))
#endif
