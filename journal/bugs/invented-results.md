# Calls returned constants

- **Found by:** independent testing with public code, and an audit of every call with a constant result.
- **Symptom:** Correct checks of `mallinfo2`, `getrusage` and `sigaltstack` failed.
- **Cause:** The model had no state for them.
- **Fix:** Now modelled: `mallinfo`, the times and size of `getrusage` and `times`, the uptime, the stack of `sigaltstack`, `SIOCOUTQ`,
  invalid clocks and scheduling parameters, and `ST_NOATIME`, which explains the unchanged access time. Now refused: `prctl` options with
  observable results, `malloc_info`, sleeps on CPU clocks, unenforced limits on memory and threads, and the group or session of another
  process. Still wrong, with expected failures in tests/semantics/test_model_limits.py:
  `st_blocks` under a large mapping would need a scan of all its holes; `lstat` of an undeclared
  file cannot be refused without blocking `remove_all` of an earlier run's output.
- **Cost:** Programs that make the refused calls are blocked.
- **Tests:** `allocator_statistics_are_zero.c` and `resource_usage_is_zero.c` in tests/regressions; `process_queries.c`,
  `address_space_limit.c`, `unknown_process_option.c`.
