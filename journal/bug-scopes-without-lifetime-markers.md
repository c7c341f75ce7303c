# Clang gives some variables no scope (open)

- **Found by:** an independent tester of the core.
- **Symptom:** With Clang 14, the use of a compound literal after its block passes. So does that of a variable whose declaration a `goto` bypasses. GCC finds both.
- **Cause:** Clang's front end emits no lifetime markers for them, and the plugin sees only LLVM's code, in which they live until the return.
- **Why it is open:** No fix was built. The only other source is the lexical blocks of the debug information. A compound literal has no entry there, and
  [scope-marks.md](scope-marks.md) rejects those blocks, since merged code belongs to only one of them.
- **Tests:** the expected failures `literal` and `bypassed_declaration` in tests/semantics/test_variable_lifetimes.py.
