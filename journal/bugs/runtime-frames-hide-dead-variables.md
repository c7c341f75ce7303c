# The frame of pthread_join hid a use after return

- **Found by:** independent testing of the core.
- **Symptom:** A helper passed `&local` to `pthread_create` and returned, and main only joined: "complete, no bugs". So was an array of variable length after its block.
- **Cause:** The dead part of a stack ended at the stack pointer of the suspended thread, which is inside the runtime's frames.
- **Fix:** It ends at the innermost frame outside the runtime and the system libraries. No such frame below it shares a variable with another thread.
- **Test:** `test_variable_that_ends_before_the_join` in tests/semantics/test_variable_lifetimes.py.
