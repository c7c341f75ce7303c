# A suppressed counter with many call paths was very slow

- **Found by:** independent testing of the fixes of memory errors.
- **Symptom:** With 64 paths, 40 schedules took 15.9 s instead of 0.2 s. With 4,096, the root had not ended after 20 s.
- **Cause:** [An earlier fix](suppressed-access-hides-others.md) compared all pairs of stacks, and symbolized each finding before it matched the rules.
- **Fix:** Rules are matched first, once per site. A segment reports 256 stacks of one access, and a word keeps about 256 replaced accesses.
- **Cost:** Beyond those limits, a suppressed access can hide another one again. The two cases take 1.5 s and 0.7 s (single runs on a loaded machine).
- **Test:** `test_suppressed_counter_with_many_call_paths_passes` in tests/semantics/test_suppressions.py.
  `test_many_suppressed_stacks_do_not_hide_a_later_access` is the expected failure for the 256 stacks. Having no such limit is the failed attempt above.
