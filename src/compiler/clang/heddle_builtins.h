/* heddle-cc includes this file first when it runs Clang, which instruments a weak compare-exchange
   as a strong one. These wrappers ask the runtime whether a weak one fails spuriously. */
#if !defined(__ASSEMBLER__) && !defined(__HEDDLE_FAILS_SPURIOUSLY)
#pragma clang system_header

#if __clang_major__ != 14
#error "Heddle's plugin needs Clang 14; set HEDDLE_CC and HEDDLE_CXX to that version or to GCC"
#endif

/* For C, the file adds no text to the output of -E. */
#ifdef __cplusplus
extern "C" int __heddle_fails_spuriously();
#define __HEDDLE_FAILS_SPURIOUSLY(is_weak) ((is_weak) && __heddle_fails_spuriously())
#else
#define __HEDDLE_FAILS_SPURIOUSLY(is_weak)      \
  __extension__({                               \
    extern int __heddle_fails_spuriously(void); \
    (is_weak) && __heddle_fails_spuriously();   \
  })
#endif

/* Each evaluates its arguments at most once. */
#define __HEDDLE_COMPARE_EXCHANGE(builtin, object, expected, desired, is_weak, order, \
                                  failure_order)                                      \
  (__HEDDLE_FAILS_SPURIOUSLY(is_weak)                                                 \
       ? ((void)(desired), __atomic_load(object, expected, failure_order), 0)         \
       : builtin(object, expected, desired, 0, order, failure_order))

#define __HEDDLE_C11_COMPARE_EXCHANGE(object, expected, desired, order, failure_order) \
  (__HEDDLE_FAILS_SPURIOUSLY(1)                                                        \
       ? ((void)(desired), *(expected) = __c11_atomic_load(object, failure_order), 0)  \
       : __c11_atomic_compare_exchange_strong(object, expected, desired, order, failure_order))

#ifdef __cplusplus
/* A function, unlike a macro, accepts the commas of template arguments. */
template <typename _Object, typename _Expected, typename _Desired>
inline bool __heddle_compare_exchange(_Object __object, _Expected __expected, _Desired __desired,
                                      bool __is_weak, int __order, int __failure_order) {
  return __HEDDLE_COMPARE_EXCHANGE(__atomic_compare_exchange, __object, __expected, __desired,
                                   __is_weak, __order, __failure_order);
}

template <typename _Object, typename _Expected, typename _Desired>
inline bool __heddle_compare_exchange_n(_Object __object, _Expected* __expected, _Desired __desired,
                                        bool __is_weak, int __order, int __failure_order) {
  return __HEDDLE_COMPARE_EXCHANGE(__atomic_compare_exchange_n, __object, __expected,
                                   (_Expected)__desired, __is_weak, __order, __failure_order);
}

#define __atomic_compare_exchange(...) __heddle_compare_exchange(__VA_ARGS__)
#define __atomic_compare_exchange_n(...) __heddle_compare_exchange_n(__VA_ARGS__)
#else
#define __atomic_compare_exchange(...) \
  __HEDDLE_COMPARE_EXCHANGE(__atomic_compare_exchange, __VA_ARGS__)
#define __atomic_compare_exchange_n(...) \
  __HEDDLE_COMPARE_EXCHANGE(__atomic_compare_exchange_n, __VA_ARGS__)
#define __c11_atomic_compare_exchange_weak(...) __HEDDLE_C11_COMPARE_EXCHANGE(__VA_ARGS__)
#endif
#endif
