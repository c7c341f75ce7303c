# Edges without a step hid races (core C7)

- **Found by:** independent testing of the core.
- **Symptom:** A race passed if both threads released one exception in between, or if one unmapped and the other mapped unrelated pages.
- **Cause:** Both edges were services, so their other order had no schedule.
- **Fix:** The release of a shared exception is a step. A mapping is ordered only after the unmapping of its own addresses; that edge, and
  the one to the last release of a locale, still have no step.
- **Cost:** A switch point per release of a shared exception.
- **Tests:** `exception_release_hides_race.cpp` in tests/regressions. `unmapping_hides_race.c` still passes wrongly, and is an
  expected failure.
- **Later:** [mapping-reuse.md](mapping-reuse.md) fixes that case.
