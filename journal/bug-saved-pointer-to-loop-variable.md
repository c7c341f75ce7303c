# GCC misses the use of a loop's variable through a saved local pointer (open)

- **Found by:** an independent tester of the fixes of memory errors.
- **Symptom:** The use after the loop, or in the next iteration, passes.
- **Cause:** GCC has no statement for the start of a scope. A mention after its end moves the start to the loop head, which precedes the exit.
- **Fix:** None was tried, for lack of time.
- **Test:** the expected failure `saved_pointer_to_loop_variable.c` in tests/regressions.
