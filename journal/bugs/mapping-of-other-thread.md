# Pages that another thread had unmapped were never reused

- **Found by:** a limit of the fix in [mapping-reuse.md](mapping-reuse.md).
- **Symptom:** A comparison of a new mapping's address with that of one which another thread had unmapped never held.
- **Cause:** Only the thread's own last `munmap` was remembered.
- **Fix:** If that has another size, `reuse0` offers the pages of the last `munmap` of any thread, within the same three offers.
- **Cost:** `anonymous_mapping.c` has 38 schedules instead of 32.
- **Test:** `mapping_of_other_thread.c` in tests/regressions.
