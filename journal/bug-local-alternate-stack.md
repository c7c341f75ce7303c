# An alternate stack in a local array gave a false use after return

- **Found by:** an independent tester; a regression of bfe3217.
- **Symptom:** During a handler with `SA_ONSTACK`, an access to a live local variable was a `use_after_free`.
- **Cause:** The handler's stack pointer is in the thread's stack, above the interrupted frames, which then count as returned.
- **Fix:** Such a handler runs on the thread's own stack, as before that commit.
- **Cost:** That handler does not see `SS_ONSTACK`, and its frame is outside the array.
- **Tests:** `local_alternate_stack.c` in tests/regressions.
