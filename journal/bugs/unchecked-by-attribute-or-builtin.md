# Wrong verdicts from `no_sanitize` and from the arguments of a `__sync` builtin

**Found by** independent testing of third-party code (the builtin). The attribute was a stated limit.

| Symptom | Cause | Fix |
|---|---|---|
| With Clang, a race in a `no_sanitize("thread")` function passed. | The function lacked LLVM's attribute, but had Heddle's marker. | The plugin gives every function the attribute, so both compilers ignore `no_sanitize`. |
| A `__sync` builtin with an atomic update in an argument was no full barrier, so a correct test failed. | The macro announced the builtin before its arguments, so the update took the announcement. | The plugins insert the announcement directly before the operation. |

**Cost.** An intended race under that attribute now needs a suppression with Clang too.

**Tests.** The scenarios `no_sanitize_attribute` and `atomic_argument_of_sync_builtin` of `tests/semantics/test_optimizations.py`.
`correct/hidden_state/uninstrumented_function.c` used the attribute to hide its accesses, and now hides them in another address space.
