# sigsetjmp and getcontext on a variable of a loop gave a false use after scope

- **Found by:** independent testing of the fixes of memory errors.
- **Symptom:** With GCC, the second iteration had a `use_after_free`.
- **Cause:** The plugin started the scope only after a call that returns twice, but the call writes to the variable.
- **Fix:** The scope starts before the call, or on the normal edges into its block. Buffers on the thread's own stack are now checked too.
- **Test:** `resumption_points_in_loop.c` in tests/regressions, and `test_race_on_a_jump_buffer_on_the_stack_of_the_caller`.
