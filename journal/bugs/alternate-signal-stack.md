# Handlers ignored the alternate signal stack

- **Found by:** the audit of calls with constant results.
- **Symptom:** A handler with `SA_ONSTACK` failed a correct check of its frame's address.
- **Cause:** The model only stored the stack.
- **Fix:** Such a handler runs on it, unless its thread already does. `sigaltstack` then gives `SS_ONSTACK`, and `EPERM` for a change.
- **Cost:** The model's frames lie on that stack too. The test shows that two nested handlers with system calls fit in 8 KiB.
- **Tests:** `alternate_signal_stack.c` in tests/regressions.
