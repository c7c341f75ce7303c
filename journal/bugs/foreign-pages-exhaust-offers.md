# Another thread's munmap hid an ABA bug on a thread's own mapping

- **Found by:** independent testing of the fixes of memory errors.
- **Symptom:** A bug that was found at bound 1 passed.
- **Cause:** [The offers of foreign pages](mapping-of-other-thread.md) shared the limit of three.
- **Fix:** Each kind has its own count.
- **Test:** `own_mapping_after_foreign_offers.c` in tests/regressions.
