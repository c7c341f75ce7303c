# A rule did not match a caller beyond 48 frames

- **Found by:** independent testing.
- **Symptom:** A race was reported although a `race:` rule named a function of its stack.
- **Cause:** The runtime kept 48 frames of a stack, and the symbolizer 64.
- **Fix:** Both keep 256. A rule for a frame beyond those still does not match, so the race is reported. The checks of a thread's own scopes and red zones gain the same depth.
- **Cost:** Stacks deeper than 48 frames take more memory, and count as distinct for the deviations that are offered once per call stack.
- **Test:** `clear_deep_counter` in `test_rule_hides_exactly_the_races_of_its_accesses`, tests/semantics/test_suppressions.py.
