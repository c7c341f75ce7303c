# GCC made a weak compare-exchange of an odd size strong

- **Found by:** a stated limit.
- **Symptom:** The builtin never failed spuriously on a 12-byte object if an argument was `&(Triple){1, 2}` or had template arguments.
- **Cause:** GCC drops `weak` when it calls libatomic, so a macro adds a flag to the memory order. With more than six macro arguments, it could not find that.
- **Fix:** An initializer separates those arguments in C, and a lambda with template parameters in C++, which GCC accepts from C++11.
- **Still open:** C++98, which has no lambda. A function template in its place [broke the compilation of preprocessed files](exchange-with-comma-does-not-compile.md).
- **Test:** `test_weak_exchange_with_a_comma_in_an_argument` in tests/semantics/test_instrumentation.py, whose case for C++98 is an expected failure.
