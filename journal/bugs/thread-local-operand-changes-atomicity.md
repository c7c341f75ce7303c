# A thread-local operand changed which assembly is atomic

- **Found by:** independent testing of the fixes of memory errors.
- **Symptom:** A volatile copy from a thread-local to a shared variable was a false race, and private loads were steps.
- **Cause:** [The check of such operands](assembly-on-thread-local.md) counted them among the accesses that decide whether a statement synchronizes.
- **Fix:** They are checked, but not counted.
- **Test:** `assembly_publishes_thread_local.c` in tests/regressions.
