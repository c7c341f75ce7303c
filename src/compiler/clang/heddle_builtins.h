/* heddle-cc includes this file first when it runs Clang, which instruments a weak compare-exchange
   as a strong one. These wrappers let the runtime make a weak one fail spuriously. */
#if !defined(__ASSEMBLER__) && !defined(__HEDDLE_WEAK_EXCHANGE)
#pragma clang system_header

#include <heddle_sync_builtins.h>

/* For C, the file adds no text to the output of -E. */
#ifdef __cplusplus
extern "C" void __heddle_begin_weak_exchange();
extern "C" int __heddle_end_weak_exchange();
#define __HEDDLE_DECLARE_FUNCTIONS
#else
#define __HEDDLE_DECLARE_FUNCTIONS                \
  extern void __heddle_begin_weak_exchange(void); \
  extern int __heddle_end_weak_exchange(void);
#endif

/* The arguments of `strong_exchange` must have no side effects. */
#define __HEDDLE_WEAK_EXCHANGE(is_weak, strong_exchange)                      \
  __extension__({                                                             \
    __HEDDLE_DECLARE_FUNCTIONS                                                \
    const int __heddle_is_weak = !!(is_weak);                                 \
    int __heddle_is_equal;                                                    \
    if (__heddle_is_weak) __heddle_begin_weak_exchange();                     \
    __heddle_is_equal = strong_exchange;                                      \
    !(__heddle_is_weak && __heddle_end_weak_exchange()) && __heddle_is_equal; \
  })

/* `desired_type` is an expression with the type of `desired`. */
#define __HEDDLE_WITH_OPERANDS(object, expected, desired_type, desired, exchange) \
  __extension__({                                                                 \
    __auto_type __heddle_object = (object);                                       \
    __auto_type __heddle_expected = (expected);                                   \
    __typeof__(desired_type) __heddle_desired = (desired);                        \
    exchange;                                                                     \
  })

#define __HEDDLE_COMPARE_EXCHANGE(builtin, desired_type, object, expected, desired, is_weak, \
                                  order, failure_order)                                      \
  __HEDDLE_WITH_OPERANDS(                                                                    \
      object, expected, desired_type, desired,                                               \
      __HEDDLE_WEAK_EXCHANGE(is_weak, builtin(__heddle_object, __heddle_expected,            \
                                              __heddle_desired, 0, order, failure_order)))

#define __HEDDLE_GENERIC_COMPARE_EXCHANGE(object, expected, desired, ...)                      \
  __HEDDLE_COMPARE_EXCHANGE(__atomic_compare_exchange, &*(desired), object, expected, desired, \
                            __VA_ARGS__)

#define __HEDDLE_C11_COMPARE_EXCHANGE(object, expected, desired, order, failure_order)     \
  __HEDDLE_WITH_OPERANDS(object, expected, __c11_atomic_load(__heddle_object, 0), desired, \
                         __HEDDLE_WEAK_EXCHANGE(1, __c11_atomic_compare_exchange_strong(   \
                                                       __heddle_object, __heddle_expected, \
                                                       __heddle_desired, order, failure_order)))

#ifdef __cplusplus
/* A function, unlike a macro, accepts the commas of template arguments. */
template <typename _Object, typename _Expected, typename _Desired>
inline bool __heddle_compare_exchange(_Object __object, _Expected __expected, _Desired __desired,
                                      bool __is_weak, int __order, int __failure_order) {
  return __HEDDLE_WEAK_EXCHANGE(
      __is_weak,
      __atomic_compare_exchange(__object, __expected, __desired, 0, __order, __failure_order));
}

template <typename _Object, typename _Expected, typename _Desired>
inline bool __heddle_compare_exchange_n(_Object __object, _Expected* __expected, _Desired __desired,
                                        bool __is_weak, int __order, int __failure_order) {
  return __HEDDLE_WEAK_EXCHANGE(
      __is_weak, __atomic_compare_exchange_n(__object, __expected, (_Expected)__desired, 0, __order,
                                             __failure_order));
}

#define __atomic_compare_exchange(...) __heddle_compare_exchange(__VA_ARGS__)
#define __atomic_compare_exchange_n(...) __heddle_compare_exchange_n(__VA_ARGS__)
#else
#define __atomic_compare_exchange(...) __HEDDLE_GENERIC_COMPARE_EXCHANGE(__VA_ARGS__)
#define __atomic_compare_exchange_n(...)                                                      \
  __HEDDLE_COMPARE_EXCHANGE(__atomic_compare_exchange_n, __atomic_load_n(__heddle_object, 0), \
                            __VA_ARGS__)
#define __c11_atomic_compare_exchange_weak(...) __HEDDLE_C11_COMPARE_EXCHANGE(__VA_ARGS__)
#endif
#endif
