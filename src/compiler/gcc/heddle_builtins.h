/* heddle-cc includes this file first when it runs GCC. */
#ifndef __ASSEMBLER__
#pragma GCC system_header

/* For an object that is no word, GCC calls libatomic and drops `is_weak`. So a flag is added to the
   memory order. */
#define __HEDDLE_EXCHANGE(object, expected, desired, is_weak, order, failure_order)            \
  __atomic_compare_exchange(object, expected, desired, is_weak,                                \
                            (order) + (16 % sizeof *(object) != 0 && (is_weak) ? 1 << 20 : 0), \
                            failure_order)
/* For a word, `is_weak` counts only if it is a constant. */
#define __HEDDLE_VARIABLE_EXCHANGE(object, expected, desired, is_weak, order, failure_order) \
  ((is_weak) ? __HEDDLE_EXCHANGE(object, expected, desired, 1, order, failure_order)         \
             : __HEDDLE_EXCHANGE(object, expected, desired, 0, order, failure_order))

/* A comma of template arguments or of a compound literal makes more than six macro arguments. A
   lambda or an initializer then separates them. A declaration here would precede `module;`. */
#if defined(__cpp_lambdas)
/* In C++11, GCC accepts template parameters of a lambda, but no `auto` parameters. */
#define __HEDDLE_EXCHANGE_WITH_COMMAS(...)                                                 \
  (__extension__ []<class __Object, class __Expected, class __Desired>(                    \
                     __Object __object, __Expected __expected, __Desired __desired,        \
                     bool __is_weak, int __order, int __failure_order) {                   \
    return __HEDDLE_VARIABLE_EXCHANGE(__object, __expected, __desired, __is_weak, __order, \
                                      __failure_order);                                    \
  }(__VA_ARGS__))
#elif defined(__cplusplus)
#define __HEDDLE_EXCHANGE_WITH_COMMAS(...) __atomic_compare_exchange(__VA_ARGS__)
#else
#define __HEDDLE_EXCHANGE_WITH_COMMAS(object, ...)                                               \
  __extension__({                                                                                \
    typedef char __heddle_type[sizeof *(object)];                                                \
    const struct {                                                                               \
      const volatile void *__expected, *__desired;                                               \
      int __is_weak, __order, __failure_order;                                                   \
    } __heddle_call = {__VA_ARGS__};                                                             \
    __HEDDLE_VARIABLE_EXCHANGE(object, (__heddle_type*)__heddle_call.__expected,                 \
                               (__heddle_type*)__heddle_call.__desired, __heddle_call.__is_weak, \
                               __heddle_call.__order, __heddle_call.__failure_order);            \
  })
#endif

#define __HEDDLE_SECOND(first, second, ...) second
#define __HEDDLE_SELECT(...) __HEDDLE_SECOND(__VA_ARGS__, __HEDDLE_EXCHANGE_WITH_COMMAS, ~)
#define __HEDDLE_SELECT_BY_SEVENTH(a, b, c, d, e, f, seventh, ...) __HEDDLE_SELECT(seventh())
#define __HEDDLE_END_OF_ARGUMENTS() ~, __HEDDLE_EXCHANGE
#define __atomic_compare_exchange(...) \
  __HEDDLE_SELECT_BY_SEVENTH(__VA_ARGS__, __HEDDLE_END_OF_ARGUMENTS, ~)(__VA_ARGS__)

/* _mm_mfence calls this. */
#define __builtin_ia32_mfence() __sync_synchronize()
#endif
