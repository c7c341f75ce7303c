# dlsym returned another address than the function had

- **Found by:** independent testing of the fixes of memory errors.
- **Symptom:** `dlsym(RTLD_DEFAULT, "backtrace") != backtrace`.
- **Cause:** The program's relocations lead to [a stub](operands-of-direct-calls.md).
- **Fix:** `dlsym` returns that stub, except for `RTLD_NEXT`, whose result depends on the caller.
- **Test:** `dlsym_of_checked_function.c` in tests/regressions.
