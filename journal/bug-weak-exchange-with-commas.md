# GCC made a weak compare-exchange of an odd size strong (K10)

- **Found by:** a stated limit.
- **Symptom:** The builtin never failed spuriously on a 12-byte object if an argument was `&(Triple){1, 2}` or had template arguments.
- **Cause:** GCC drops `weak` when it calls libatomic, so a macro adds a flag to the memory order. With more than six macro arguments, it could not find that.
- **Fix:** An initializer separates those arguments in C, and a generic lambda in C++.
- **Still open:** C++11, which has no generic lambda. No fix was built for it.
- **Test:** `test_weak_exchange_with_a_comma_in_an_argument` in tests/semantics/test_instrumentation.py, whose case for C++11 is an expected failure.
