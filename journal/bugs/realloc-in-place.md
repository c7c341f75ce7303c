# A stale pointer across a small realloc stayed valid

- **Found by:** independent testing of the verdicts.
- **Symptom:** No finding after growth from 1,000 to 1,008 bytes.
- **Cause:** `realloc` kept the address within a size class.
- **Fix:** It moves the block. Without a limit, an array that grows by single elements would take quadratic time, so a thread resizes in
  place after 4 MiB of needless moves. That limit has an expected failure in tests/semantics/test_model_limits.py.
- **Cost:** Up to 4 MiB of copies per thread, and again after each thread that it creates.
- **Tests:** `stale_pointer_after_realloc.c` in tests/regressions.
