# An alternate stack in a local array gave a false use after return

- **Found by:** independent testing; a regression of bfe3217.
- **Symptom:** During a handler with `SA_ONSTACK`, an access to a live local variable was a `use_after_free`.
- **Cause:** The handler's stack pointer is in the thread's stack, above the interrupted frames, which then counted as returned.
- **Fix:** [The dead part of a stack ends at its lowest frame](atomic-below-switched-stack.md). A second repair ran such a handler on the thread's own stack. It was removed:
  the independent test's programs pass without it, and it failed a handler that checks `SS_ONSTACK`.
- **Test:** `local_alternate_stack.c` in tests/regressions shows both faults.
