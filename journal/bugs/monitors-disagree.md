# The two monitors disagreed on freed blocks

- **Found by:** independent testing of the executors.
- **Symptom:** A test with monitored code was complete or blocked, depending on `HEDDLE_JOB_MEMORY_MIB`.
- **Cause:** A free erased the writes to its block only in the memoizing monitor, so a loop with a temporary block was a spin only there.
- **Fix:** A free erases the monitored writes in the forking monitor too.
- **Tests:** `test_temporary_block_of_monitored_code_is_no_write_after_a_fallback`, which forces the fallback by a mapping instead of a
  small budget.
