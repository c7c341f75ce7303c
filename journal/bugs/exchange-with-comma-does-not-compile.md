# Some compare-exchanges with a comma no longer compiled (partly open)

- **Found by:** independent testing of the fixes of memory errors.
- **Symptom:** GCC rejected the builtin for an array, after `::`, in `decltype` before C++20, and in C with the comma in the first argument.
- **Cause:** [An earlier fix](weak-exchange-with-commas.md) expands it to a lambda or a statement expression.
- **Fix:** An array compiles again. The others need parentheses around the argument. The earlier fix stays, since a silently missed bug is worse than a compile error.
- **Failed attempts:** Two prototypes of the macro were compiled with plain GCC. A function template accepted `::` and `decltype`, but it is a declaration:
  the output of `-E`, compiled as a source file, redefined it. In C, passing the arguments unchanged and reading `weak` from a copy accepted the comma, but evaluated each argument twice.
- **Test:** `test_exchange_of_an_array_with_a_comma_compiles` in tests/semantics/test_instrumentation.py, with an expected failure for the first argument.
