# munmap hid a race, and mappings had no ABA

- **Found by:** independent testing of the core.
- **Symptom:** A race passed if one thread unmapped pages and the other then mapped the same addresses. A cache that compared the address of a mapping passed.
- **Cause:** The edge from `munmap` to `mmap` had no step, so its other order had no schedule. Plain anonymous mappings always got new addresses.
- **Fix:** `munmap` is a step once a thread exists. A thread's `mmap` of the size that it last unmapped offers those pages as the deviation `reuse0`, three times per thread.
- **Cost:** `anonymous_mapping.c` has 32 schedules instead of 15. A schedule with the deviation makes a real `mmap`, so it is replayed.
- **Related:** [another thread's pages](mapping-of-other-thread.md), and [thread-local storage](thread-local-address-reuse.md).
- **Tests:** `unmapping_hides_race.c` and `mapping_aba.c` in tests/regressions.
