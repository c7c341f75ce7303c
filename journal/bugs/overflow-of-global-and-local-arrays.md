# Overflows of global and local arrays through a pointer passed

- **Found by:** a stated limit, which independent testing of the verdicts confirmed.
- **Symptom:** `snprintf`, `strcat`, or a function of the program wrote past an array that it got as a pointer, without a finding.
- **Cause:** Only heap blocks had red zones, and the index checks end where the pointer leaves its function.
- **Fix:** Both plugins reserve 64 bytes behind each variable that is or ends with an array. A constructor marks those of globals. That of a local is a
  scope that ends on entry, as in [own-use-after-scope.md](own-use-after-scope.md). GCC gives each such global its own section, and enlarges a
  local only after all optimizations. It takes the size of a whole-object copy from the declaration, so those operands become `MEM_REF`s first.
- **Against false bugs:** A global that the linker may replace has no red zone. A copy relocation would move it next to other variables.
- **Cost:** 64 bytes per array, a stack slot of its own for each local one, and two helper calls per activation.
  20 million calls of a small function with `int values[2]` took a median of 0.82 s, against 0.19 s with a structure of two integers: 4.3 times as long, or 31 ns more per call
  (GCC -O2, the program run by itself, three runs on a loaded machine). Independent testing measured about 6 times on another small function.
- **Cost to `auto`:** A race in a granule of 16 bytes that also holds a global's red zone makes `auto` fall back to replay. The red zone is marked before the snapshot,
  and `watch_granules` refuses a granule with such a history. A race on `int counters[2]` falls back, and one on `int counters[4]` does not.
  That is why tests/programs/fixtures/random_conflicts.c enlarged `atomic_words` from 2 to 4 elements. `race_beside_global_red_zone.c` in tests/regressions compares the executors on the smaller shape.
- **Still open:** the three cases of [overflow-into-valid-memory.md](overflow-into-valid-memory.md).
- **Test:** `test_red_zones_of_global_and_local_arrays` in `tests/semantics/test_array_indexes.py`.
