# Passing on a stale pointer hid a use after scope

**Found by** independent testing of third-party code.

**Symptom.** `{ struct Options defaults; options = &defaults; } pthread_create(..., options);` was "complete, no bugs" with GCC.
With Clang at `-O2`, it passed if the block only initialized the variable.

**Cause.** GCC has no statement for the start of a scope, so the plugin took each use of the address for one. Clang's InstCombine removes
the markers of a scope that has become empty.

**Fix.** After inlining and before any loop pass, a GCC pass finds the variables whose address is passed on after their end within one
iteration. Only those get explicit starts, at the function's entry and at the heads of the loops around the scope. A variable whose scope a
`goto` enters in the middle of a loop keeps the old rule, as does a function with `setjmp`. Clang keeps the markers, as it does for AddressSanitizer.

**Test.** The `passed_pointer` and `goto_into_scope` cases of `tests/semantics/test_variable_lifetimes.py`.
